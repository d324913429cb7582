//! Which names may be one person's. These pairs are model-made.

use floodline_names::Agreement::{self, *};
use floodline_names::{LIKELY, compare, similarity};

/// Each pair is two names with a `|` between them.
fn check(expected: Agreement, pairs: &[&str]) {
    let mut wrong = Vec::new();
    for (one, other) in pairs.iter().map(|pair| pair.split_once('|').unwrap()) {
        for (one, other) in [(one, other), (other, one)] {
            let (found, score) = (compare(one, other), similarity(one, other));
            if found != expected || (expected != OnePart && (score >= LIKELY) != (expected >= Possible)) {
                wrong.push(format!("{one} and {other}: {found:?}, {score}"));
            }
        }
    }
    assert!(wrong.is_empty(), "these should be {expected:?}: {wrong:#?}");
}

#[test]
fn case_accents_titles_punctuation_and_order_make_no_other_name() {
    check(
        Same,
        &[
            "María José Fernández|maria jose FERNANDEZ",
            "Ana Ruiz|Ruiz, Ana",
            "Ana Ruiz|AnaRuiz",
            "Dr. Helen Brandt|Mrs Helen Brandt",
            "Suresh KP|K.P. Suresh",
            "AK Sharma|Sharma A. K.",
            "Leela Devi|Smt. Leela Devi W/o Ram Prasad",
            "Maryann O'Neill|Mary Ann ONeill",
            "王秀英|Xiuying Wang",
            "Ahmad bin Ismail|Haji Ahmad Ismail",
            "Farida|farida",
            "Sri Wahyuni|Ibu Sri Wahyuni",
        ],
    );
}

#[test]
fn short_forms_spellings_scripts_and_missing_parts_are_likely() {
    check(
        Likely,
        &[
            "Katherine Walsh|Kathy Walsh",
            "William Okafor|Bill Okafor",
            "Margaret Olsen|Peggy Olsen",
            "Francisco Ruiz|Paco Ruiz",
            "Александр Петров|Sasha Petrov",
            "Mohammed Rahman|Md Rahman",
            "Mohammad Rafiqul Islam|Md. Rafiqul Islam",
            "Catherine Mwangi|Kathryn Mwangy",
            "Helen Brandt|Hellen Brant",
            "Fatima Khan|Fatema Kahn",
            "Tariq Khan|Tarik Khan",
            "Muhammad Qasim|Mohamed Kassem",
            "Abdul Rahman Said|Abdelrahman Saeed",
            "Ana Maria Ruiz Lopez|Ana Ruiz",
            "John F. Kennedy|John Fitzgerald Kennedy",
            "محمد حسن|Mohammed Hassan",
            "فاطمة خليل|Fatima Khalil",
            "दीपक शर्मा|Deepak Sharma",
            "Дмитрий Кузнецов|Dmitry Kuznetsov",
            "עמוס כהן|Amos Kohen",
            "عبد الله الحسن|Abdullah Hassan",
            "Faridah|Farida",
            "مريم حداد|Mariam Haddad",
            "मोहम्मद रफ़ीक|Mohammad Rafiq",
            "রহিমা খাতুন|Rahima Khatun",
        ],
    );
}

#[test]
fn initials_and_near_names_are_only_possible() {
    check(
        Possible,
        &[
            "K. Walsh|Katherine Walsh",
            "Anil Kumar Sharma|AK Sharma",
            "Jamal Khan|Kamal Khan",
            "Daniel Pruitt|Daniela Pruitt",
            "Amina Yusuf|Amira Yusuf",
            "Ana Maria Ruiz|Ana Ruiz Lopez",
            "Liz Carter|Beth Carter",
            "Rokeya Begum|Rokeya Khatun",
            "Tendai Moyo|Tendaishe Moyo",
        ],
    );
    check(OnePart, &["Farida|Faridah Noor Begum Ali", "Mrs Keller|Helen Keller"]);
}

#[test]
fn one_part_that_is_contradicted_makes_another_name() {
    check(
        Different,
        &[
            "Fatima Khan|Karim Khan",
            "Fatima Khan|Samira Khan",
            "Fatima Khan|Halima Khan",
            "Fatima Khan|Fatima Osman",
            "Karim Khan|Tariq Khan",
            "Hassan Ali|Hussein Ali",
            "Ahmed Said|Mohamed Said",
            "Salma Noor|Salim Noor",
            "Suresh Kumar|Ramesh Kumar",
            "Wang Wei|Wang Lei",
            "Mohammed Karim Khan|Mohammed Tariq Khan",
            "Md Karim|Md Rahim",
            "Mrs Ana Ruiz|Mrs Eva Ruiz",
            "T. Walsh|Katherine Walsh",
            "Ram Prasad|Leela Devi W/o Ram Prasad",
            "Tariq Khan|Karim Khan s/o Tariq Khan",
            "Unknown man 12|Unknown man 13",
            "Farida|Frieda Novak",
            "K. W.|Katherine Walsh",
            "Tomas Keller|Unknown woman",
            "|Ana Ruiz",
            "?|Ana",
        ],
    );
}

#[test]
fn any_text_can_be_compared() {
    let texts = [
        "",
        " ",
        ",",
        "w/o",
        " w/o ",
        "a, w/o b",
        "🙂",
        "ال",
        " ال ال",
        "İ s/o İ",
        &"x y ".repeat(99),
        &"bcd ".repeat(99),
        &"xa".repeat(999),
    ];
    for one in texts {
        texts.iter().for_each(|other| assert_eq!(compare(one, other), compare(other, one)));
    }
}

#[test]
fn a_mans_and_a_womans_form_of_one_given_name_are_only_possible() {
    check(Possible, &["Renato Lima|Renata Lima", "Noel Adler|Noelle Adler", "Mr Fabian Roth|Fabiana Roth"]);
    check(Likely, &["Anna Petrov|Anna Petrova", "Renata Lima|Renatta Lima"]);
}

#[test]
fn a_joined_title_another_encoding_or_other_spacing_makes_no_other_name() {
    check(
        Same,
        &[
            "มาลี ทองสุข|นางสาวมาลี ทองสุข",
            "สำราญ บุญมี|ส\u{e4d}\u{e32}ราญ บุญมี",
            "น้ำฝน แก้วดี|น\u{e4d}\u{e49}\u{e32}ฝน เเก้วดี",
            "ខៀវ សុខា|លោកស្រីខៀវ\u{200b} សុខា",
            "ခင်မြ|ဒေါ် ခင် မြ",
            "အောင်ဆန်းစုကြည်|ဒေါ်အောင် ဆန်း စု ကြည်",
            "田中 太郎|田中太郎さん",
            "山田 花|山田花",
            "김민준|김민준씨",
            "مصطفى علي|مصطفي على",
            "أحمد إبراهيم|احمد ابراهيم",
            "مُحَمَّد حسن|محـــمد حسن",
            "علي كريمي|علی کریمی",
        ],
    );
}

#[test]
fn a_joined_title_that_is_not_listed_leaves_a_possible_match() {
    check(Possible, &["สมชาย ใจดี|พันเอกสมชาย ใจดี", "บัว คำดี|ป้าบัว คำดี", "राम शर्मा|श्रीराम शर्मा"]);
}

#[test]
fn one_syllable_in_common_does_not_make_two_burmese_names_alike() {
    check(Different, &["ဒေါ်ခင်မြ|ခင်စန်း", "အောင်မြင့်|အောင်ကျော်", "ခင်မောင်ဝင်း|ခင်မောင်အေး"]);
}

#[test]
fn an_arabic_article_or_ending_may_be_romanised_in_either_way() {
    let pairs =
        ["عبد الرحمن|Abdel Rahman", "عبد الكريم علي|Abdul Karim Ali", "هدى سالم|Huda Salem", "منى يوسف|Mona Youssef"];
    check(Likely, &pairs);
}
