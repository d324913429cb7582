//! What a family can type, and what the index keeps.

use floodline_disk::{Disk, MemoryDisk, Table};
use floodline_names::{Agreement, LIKELY, Mention, NameIndex, Query, THRESHOLD, compare, similarity};
use floodline_record::RecordId;

fn mention(seq: u32, name: &str) -> Mention {
    Mention { record: RecordId { seq, ..Default::default() }, field: "name".into(), name: name.into() }
}

/// A different made-up name for each number.
fn stranger(number: u32) -> String {
    let word = |mut digits: u32| -> String {
        let syllables = ["ba", "ko", "ti", "ren", "mus", "del", "fi", "go", "pra", "zu"];
        (0..3).map(|_| (syllables[digits as usize % 10], digits /= 10).0).collect()
    };
    format!("{} {}n", word(number % 1000), word(number / 1000))
}

fn crowd(count: u32) -> (NameIndex, MemoryDisk) {
    let disk = MemoryDisk::new(u64::MAX);
    let mut index = NameIndex::open(&disk);
    (0..count).for_each(|number| index.add(mention(number, &stranger(number))));
    (index, disk)
}

fn records(index: &NameIndex, disk: &MemoryDisk, query: &str, limit: usize) -> Vec<u32> {
    index.search(disk, query, limit).into_iter().map(|found| found.0.record.seq).collect()
}

#[test]
fn a_name_is_found_however_it_is_typed() {
    let pairs = [
        ("Ana Ruiz", "Ana Ruis"),
        ("Ana Ruiz", "Ruiz, Ana"),
        ("Ana Ruiz", "AnaRuiz"),
        ("Tobias Lindqvist", "Tobais Lindkvist"),
        ("María José Fernández", "maria fernandez"),
        ("Nguyễn Thị Hương", "Nguyen Thi Huong"),
        ("Maryann O'Neill", "Mary Ann ONeill"),
        ("Christopher Okafor", "Chris Okafor"),
        ("Дмитрий Кузнецов", "Dmitry Kuznetsov"),
        ("Γιώργος Παπαδόπουλος", "Giorgos Papadopoulos"),
        ("محمد حسن", "Mohammed Hassan"),
        ("Fatima Khalil", "فاطمة خليل"),
        ("दीपक शर्मा", "Deepak Sharma"),
        ("王秀英", "Xiuying Wang"),
        ("김민준", "Kim Minjun"),
    ];
    let (mut index, disk) = crowd(3000);
    pairs.iter().zip(5000..).for_each(|(pair, seq)| index.add(mention(seq, pair.0)));
    for (name, typed) in pairs {
        assert_eq!(index.search(&disk, typed, 1)[0].0.name, name, "{typed}");
        assert!(similarity(typed, name) >= LIKELY, "{typed}: {}", similarity(typed, name));
    }
    assert!(similarity("Ana Ruiz", "Ana Okafor") < LIKELY);
    assert!(similarity("Ana Ruiz", "Tobias Lindqvist") < THRESHOLD);
}

#[test]
fn exact_namesakes_come_first_and_newest_first_however_many_others_are_close() {
    let (mut index, disk) = crowd(0);
    (0..300).for_each(|seq| index.add(mention(seq, "Ana Ruiz")));
    (300..5000).for_each(|seq| index.add(mention(seq, ["Ruiz Ana", "Ána Ruiz"][seq as usize % 2])));
    let found = index.search(&disk, "ana  RUIZ", 301);
    assert!(
        found[..300].iter().map(|found| (found.0.record.seq, found.1.score)).eq((0..300).rev().map(|seq| (seq, 1.0)))
    );
    assert!(found[300].1.score < 1.0);
}

#[test]
fn any_text_at_all_finds_itself() {
    let (mut index, disk) = crowd(100);
    let names = ["", "?", "🙂", "Li Li", "a b c d e f g h i j k l m n o p", &"x".repeat(300), "李"];
    names.iter().zip(500..).for_each(|(name, seq)| index.add(mention(seq, name)));
    for name in names {
        let (found, likeness) = index.search(&disk, name, 1).remove(0);
        assert_eq!((&*found.name, likeness.score), (name, 1.0));
    }
}

#[test]
fn a_mention_repeated_many_times_hides_nobody() {
    let (mut index, disk) = crowd(0);
    index.add(mention(1, "Ana Ruiz"));
    (0..5000).for_each(|_| index.add(mention(2, "Ana Ruiz")));
    assert_eq!(records(&index, &disk, "Ana Ruiz", 10), [2, 1]);
}

#[test]
fn what_was_committed_is_found_after_a_power_cut() {
    let (mut index, mut disk) = crowd(70_001);
    index.flush(&mut disk);
    disk.commit().unwrap();
    let typed = [0, 65_535, 65_536, 70_000].map(|number| stranger(number) + "e");
    let before = typed.clone().map(|name| index.search(&disk, &name, 20));
    index.add(mention(1, "Ana Ruiz"));
    index.flush(&mut disk);
    disk.cut_power();

    let mut index = NameIndex::open(&disk);
    assert_eq!(before.clone().map(|found| found[0].0.record.seq), [0, 65_535, 65_536, 70_000]);
    assert_eq!(typed.map(|name| index.search(&disk, &name, 20)), before);
    assert!(records(&index, &disk, "Ana Ruiz", 1).is_empty());
    index.add(mention(2, "Ana Ruiz"));
    index.flush(&mut disk);
    assert_eq!(records(&NameIndex::open(&disk), &disk, "Ana Ruiz", 1), [2]);
}

#[test]
fn trimming_keeps_the_newest_within_any_size() {
    let sizes =
        [(u64::MAX, 3_000_000, 70_000), (64 << 20, 2_000_000, 70_000), (u64::MAX, 20_000, 500), (1 << 20, 100, 0)];
    for (capacity, bytes, kept) in sizes {
        let mut disk = MemoryDisk::new(capacity);
        let mut index = NameIndex::open(&disk);
        for number in 0..210_000 {
            index.add(mention(number, &stranger(number)));
            if number % 777 == 0 || number == 209_999 {
                index.trim(&mut disk, bytes);
                assert!(disk.bytes(Table::Names) <= bytes);
            }
        }
        index.add(mention(210_000, &stranger(210_000)));
        index.flush(&mut disk);
        for index in [NameIndex::open(&disk), index] {
            assert!(!records(&index, &disk, &stranger(5), 50).contains(&5));
            for number in [210_000 - kept, 210_000] {
                assert_eq!(records(&index, &disk, &(stranger(number) + "e"), 1), [number], "{bytes}");
            }
        }
    }
}

#[test]
fn a_name_that_agrees_is_found_behind_strangers_who_share_its_other_word() {
    let words = "Jamal Kamal Gamal Osman Usman Uthman Yusuf Yousef Josef Iosif Catherine Kathryn Ekaterina Liz Beth Betty \
                 Stephen Steven Esteban Mohammed Muhammad Mehmet Qasim Kassem Gheorghe George Jorge Rafiq Rafiqul K J \
                 Chaudhry Choudhury Tchaikovsky Chaykovski Schmidt Smith Phillips Filips Begum Khatun Xiao Hsiao";
    let (words, (mut index, disk)) = (Vec::from_iter(words.split_whitespace()), crowd(0));
    words.iter().zip(0..).for_each(|(word, seq)| index.add(mention(seq, &format!("{word} Okafor"))));
    (1000..2500).for_each(|seq| index.add(mention(seq, "Wanjiru Okafor")));
    let mut missed = Vec::new();
    for query in words.iter().filter(|word| word.len() > 1).map(|word| format!("{word} Okafor")) {
        let found = records(&index, &disk, &query, 30);
        let agrees = |word: &str| compare(&query, &format!("{word} Okafor")) >= Agreement::Possible;
        let lacking = words.iter().zip(0..).filter(|(word, seq)| agrees(word) && !found.contains(seq));
        missed.extend(lacking.map(|(word, _)| format!("{word} for {query}")));
    }
    assert_eq!(missed, [""; 0]);
}

#[test]
fn a_name_that_agrees_is_found_however_many_words_are_nearer() {
    let (mut index, disk) = crowd(0);
    index.add(mention(0, "Esteban Okafor"));
    (1..1500).for_each(|seq| index.add(mention(seq, "Wanjiru Okafor")));
    // Each of these words has the consonants of Steven, as an outline keeps them, and sounds like no such name.
    let syllable = |n: u32| format!("{}{}", ["w", "h", "y", "v"][n as usize % 4], ["a", "o", "u"][n as usize / 4 % 3]);
    let word = |n: u32| format!("{}z{}d{}m{}", syllable(n), syllable(n / 12), syllable(n / 144), syllable(n / 1728));
    (0..20_000).for_each(|n| index.add(mention(2000 + n, &format!("{} Wanjiru", word(n)))));
    assert!(records(&index, &disk, "Steven Okafor", 30).contains(&0));
}

#[test]
fn every_way_of_writing_a_name_finds_every_other() {
    let (mut index, disk) = crowd(2000);
    let groups = [
        &["บัว คำดี", "นางบัว คำดี", "นางสาว บัว ค\u{e4d}\u{e32}ดี"][..],
        &["田中太郎", "田中 太郎", "田中太郎さん"],
        &["山田花", "山田 花"],
        &["ခင်မောင်ဝင်း", "ဦးခင်မောင် ဝင်း", "ခင် မောင် ဝင်း"],
        &["مصطفى علي", "مصطفي على", "مُصْطَفَى عَلِيّ"],
        &["タナカ ハナコ", "ﾀﾅｶ ﾊﾅｺ"],
    ];
    for (group, first) in groups.into_iter().zip((10_000..).step_by(10)) {
        group.iter().zip(first..).for_each(|(name, seq)| index.add(mention(seq, name)));
        for query in group {
            let likely = index.search(&disk, query, 10).into_iter().filter(|(_, likeness)| likeness.is_likely);
            let mut found = Vec::from_iter(likely.map(|(mention, _)| mention.record.seq));
            found.sort();
            assert_eq!(found, Vec::from_iter(first..first + group.len() as u32), "{query}");
        }
    }
}

#[test]
fn a_loose_transliteration_is_found_however_many_words_are_nearer() {
    // The query, a name that agrees with it, and the consonants of the query's first word as an outline keeps them.
    for (query, name, [first, second, third]) in [
        ("Эстебан Окафор", "Steven Okafor", ["zd", "b", "m"]),
        ("جمال اوكافور", "Gamal Okafor", ["x", "n", "r"]),
        ("يوسف اوكافور", "Joseph Okafor", ["x", "", "b"]),
    ] {
        assert!(compare(query, name) >= Agreement::Possible, "{query}");
        let (mut index, disk) = crowd(0);
        index.add(mention(0, name));
        (1..1500).for_each(|seq| index.add(mention(seq, "Wanjiru Okafor")));
        let syllable = |n: usize| format!("{}{}", ["w", "h", "y", "v"][n % 4], ["a", "o", "u"][n / 4 % 3]);
        for n in 0..20_000 {
            let [a, b, c, d] = [n, n / 12, n / 144, n / 1728].map(syllable);
            index.add(mention(2000 + n as u32, &format!("{a}{first}{b}{second}{c}{third}{d} Wanjiru")));
        }
        assert!(records(&index, &disk, query, 30).contains(&0), "{query}");
    }
}

#[test]
fn a_search_with_a_least_score_gives_every_name_that_agrees_and_says_when_there_are_no_more() {
    let given = "Mary Marie Maria Mario Molly Mrs M. Karim Kareem Fatima Мария محمد Md Anna Bill William".split(' ');
    let family = Vec::from_iter("Smith Smyth Schmidt Khan Kahn Смит خان Okafor Ruiz Walsh Maria".split(' '));
    let mut names =
        Vec::from_iter(given.flat_map(|given| family.iter().map(move |family| format!("{given} {family}"))));
    let queries = Vec::from_iter(names.iter().step_by(7).cloned().chain(["Maria".into()]));
    // These are newer, and share one word with many of the queries.
    names.extend((0..3000).map(|number| format!("{} {}", ["Maria", "Khan"][number as usize % 2], stranger(number))));
    let (mut index, disk) = crowd(0);
    names.iter().zip(0..).for_each(|(name, seq)| index.add(mention(seq, name)));
    for (query, only_agreeing) in queries.iter().flat_map(|query| [(query, false), (query, true)]) {
        let (found, has_more) =
            index.search_some(&disk, &Query { name: query.clone(), limit: 5000, min_score: LIKELY, only_agreeing });
        assert!(!only_agreeing || found.iter().all(|(it, _)| compare(query, &it.name) > Agreement::Different));
        assert!(!has_more && found.iter().all(|(_, likeness)| likeness.score >= LIKELY), "{query}");
        for name in names.iter().filter(|name| compare(query, name) >= Agreement::Possible) {
            assert!(found.iter().any(|(mention, _)| mention.name == *name), "{query} misses {name}");
        }
    }
    let few = Query { min_score: LIKELY, ..Query::best("Mary Smith", 3) };
    assert!(matches!(index.search_some(&disk, &few), (found, true) if found.len() == 3));
}
