//! Files that are easy to misread. Each gives the right values, a question, or a reason.

use std::io::Read;

use floodline_api::Kind;
use serde_json::{Value, json};

use crate::laptop::Laptop;
use crate::plain::agent;
use crate::xlsx::rewritten_workbook;

pub type Choices = Vec<(String, String)>;

fn post(laptop: &Laptop, subject: &str, file: &[u8], choices: &Choices, accept: &str) -> String {
    let request = agent().post(format!("{}/exchange/{subject}", laptop.url)).query_pairs(choices.clone());
    let mut response = request.header("authorization", laptop.bearer()).header("accept", accept).send(file).unwrap();
    response.body_mut().read_to_string().unwrap()
}

/// `subject` may have a query after it.
pub fn give(laptop: &Laptop, subject: &str, file: impl AsRef<[u8]>) -> Value {
    serde_json::from_str(&post(laptop, subject, file.as_ref(), &Vec::new(), "application/json")).unwrap()
}

/// What a browser would send for the controls under a plan.
fn choices_in(page: &str) -> Choices {
    let value =
        |tag: &str, name: &str| tag.split(&format!(" {name}=\"")).nth(1).unwrap().split('"').next().unwrap().to_owned();
    let hidden = page.split("<input type=\"hidden\"").skip(1).map(|tag| (value(tag, "name"), value(tag, "value")));
    let selects = page.split("<select").skip(1).map(|select| {
        let options: Vec<_> = select.split("</select>").next().unwrap().split("<option").skip(1).collect();
        (
            value(select, "name"),
            value(options.iter().find(|it| it.contains("\" selected")).unwrap_or(&options[0]), "value"),
        )
    });
    hidden.chain(selects).collect()
}

/// Checks a file, changes some of the plan's choices, and presses "Import as shown". Gives the import's report.
pub fn import_as_shown(laptop: &Laptop, subject: &str, file: &[u8], corrections: &[(&str, &str)]) -> Value {
    let check = |choices: Choices| {
        choices_in(&post(
            laptop,
            subject,
            file,
            &[choices, vec![("dry_run".into(), "true".into())]].concat(),
            "text/html",
        ))
    };
    let mut choices = check(Vec::new());
    for (name, value) in corrections {
        choices.iter_mut().find(|choice| choice.0 == *name).unwrap().1 = value.to_string();
        choices = check(choices);
    }
    serde_json::from_str(&post(laptop, subject, file, &choices, "application/json")).unwrap()
}

/// These cells of each exported row whose place is this one, in order.
pub fn exported(laptop: &Laptop, subject: &str, place: &str, columns: &[&str]) -> Vec<String> {
    let mut text = String::new();
    laptop.download(&format!("/exchange/{subject}")).read_to_string(&mut text).unwrap();
    let mut reader = csv::Reader::from_reader(text.trim_start_matches('\u{feff}').as_bytes());
    let headings = reader.headers().unwrap().clone();
    let positions: Vec<_> =
        columns.iter().map(|column| headings.iter().position(|it| it == *column).unwrap()).collect();
    let rows = reader.records().map(Result::unwrap).filter(|row| &row[0] == place);
    let mut rows: Vec<_> = rows.map(|row| Vec::from_iter(positions.iter().map(|&at| &row[at])).join("|")).collect();
    rows.sort();
    rows
}

/// Style 1 is a date, 2 has ten digits, 3 is struck through, and 4 says "months".
fn book(rows: &[&str], changes: &[(&str, &str)]) -> Vec<u8> {
    let lists = "<numFmts><numFmt numFmtId=\"170\" formatCode=\"0000000000\"/>\
        <numFmt numFmtId=\"171\" formatCode=\"0&quot; months&quot;\"/></numFmts>\
        <fonts><font></font><font><strike/></font></fonts><cellXfs>";
    let styles = "<xf numFmtId=\"170\"/><xf fontId=\"1\"/><xf numFmtId=\"171\"/></cellXfs>";
    rewritten_workbook(&[("List", rows)], &[&[("<cellXfs>", lists), ("</cellXfs>", styles)], changes].concat())
}

/// Imports each file for a place of its own, which stands for `@@`. It must give exactly those rows, and say those words.
#[track_caller]
fn check(subject: &str, columns: &[&str], save: impl Fn(&str) -> Vec<u8>, cases: &[(&str, &[&str], &str)]) {
    let laptop = Laptop::start();
    for (nth, (file, rows, words)) in cases.iter().enumerate() {
        let place = format!("Hall {nth}");
        let report = give(&laptop, subject, save(&file.replace("@@", &place)));
        assert_eq!(exported(&laptop, subject, &place, columns), *rows, "{file}\n{report}");
        assert_eq!(report["added"], rows.len(), "{file}\n{report}");
        let said = json!([report["stopped"], report["bad_rows"], report["remarks"]]).to_string();
        assert!(if words.is_empty() { said == "[null,[],[]]" } else { said.contains(words) }, "{file}\n{said}");
    }
}

fn as_csv(text: &str) -> Vec<u8> {
    text.into()
}

fn as_workbook(text: &str) -> Vec<u8> {
    let hide = ("<row><c t=\"inlineStr\"><is><t>~", "<row hidden=\"1\"><c t=\"inlineStr\"><is><t>");
    book(&Vec::from_iter(text.lines()), &[hide, ("</sheets>", "</sheets><calcPr fullCalcOnLoad=\"1\"/>")])
}

#[test]
fn import_as_shown_reads_the_file_as_its_plan_did() {
    let laptop = Laptop::start();
    let ticks = b"place,name,age,a,b,c,d\nGym,Ana Ruiz,30,1,0,0,0\nGym,Bo Chen,40,1,1,1,1\nGym,Cy Dee,55,1,2,3,0\n";
    assert_eq!(import_as_shown(&laptop, "rosters", ticks, &[])["added"], 3);
    let remarks = b"Shelter,Name,Age,Remarks\nAnnex,Tara Vance,34,hide from husband\nAnnex,Omar Said,50,\n";
    assert_eq!(import_as_shown(&laptop, "rosters", remarks, &[("column.do not disclose", "4")])["added"], 2);
    assert!(!laptop.kiosk("Tara Vance").contains("Annex") && laptop.kiosk("Omar Said").contains("Annex"));
}

#[test]
fn a_file_that_is_imported_again_with_other_columns_doubles_nobody() {
    let (laptop, file) = (Laptop::start(), "Shelter,Name,Family,Age,Village\nGym,Grace,Banda,34,Elm Ford\n");
    import_as_shown(&laptop, "rosters", file.as_bytes(), &[("column.family name", "3")]);
    assert_eq!(give(&laptop, "rosters", file)["disputed"], 1);
    assert_eq!(give(&laptop, "rosters?column.place=5", file)["bad"], 1);
    assert_eq!(laptop.hits("Grace Banda"), 1);
}

#[test]
fn no_row_of_data_is_taken_for_headings_or_hashtags() {
    check(
        "rosters",
        &["name"],
        as_csv,
        &[
            (
                "place,name,room,bed\n@@,Ana Ruiz,,\n@@,Bo Chen,#B2,#A12\n@@,Cy Dee,,",
                &["Ana Ruiz", "Bo Chen", "Cy Dee"],
                "",
            ),
            (
                "Site,Name,A,B,C\n#loc+name,#beneficiary+name,#item+2024,#item+2025,#item+2026\n@@,Ana Ruiz,1,0,1",
                &["Ana Ruiz"],
                "",
            ),
            ("place,name,age\n@@,Ana Ruiz,30\n#loc,#beneficiary,#age\n@@,Bo Chen,40", &["Ana Ruiz", "Bo Chen"], "#loc"),
            ("Guests\nShelter:,Ferry hall\nplace,name\n@@,Ana Ruiz", &["Ana Ruiz"], "Ferry hall"),
            ("place,\"name,age\n@@,Ana Ruiz,30\n@@,Bo Chen,40", &[], "never closed"),
        ],
    );
    let laptop = Laptop::start();
    for (query, file, line) in [
        ("people?status=alive", "Name,Staying at,Staying as\nAna Ruiz,Home,Host\nBo Chen,Shelter,Guest", 1),
        ("people?status=missing&column.name=1&column.age=2", "Cy Dee,30\nDi Eng,40", 0),
    ] {
        assert_eq!(give(&laptop, query, file)["layout"]["questions"][0]["about"], "headings");
        assert_eq!(give(&laptop, &format!("{query}&headings={line}"), file)["added"], 2);
    }
}

#[test]
fn a_doubt_about_a_column_is_asked_about() {
    check(
        "rosters",
        &["name"],
        as_csv,
        &[
            ("place,First name,Second name\n@@,Grace,Wanjiru", &[], "Second name"),
            ("place,First name,Jina la ukoo\n@@,Grace,Wanjiru", &[], "Jina la ukoo"),
            ("place,Surname,First name,Other names\n@@,Wanjiru,Grace,Njeri", &[], "Other names"),
            ("place,name,member[1]/name,_uuid\n@@,Ana Ruiz,Tom Vega,a", &[], "member[1]/name"),
            ("camp,name,birth/place\nNorth,Ana Ruiz,@@", &[], "birth/place"),
            ("place,name,Status on Friday\n@@,Ana Ruiz,deceased", &[], "Status on Friday"),
            ("place,name,status,statut\n@@,Ana Ruiz,,deceased", &[], "statut"),
            ("place,name,Contact name,Marital status\n@@,Ana Ruiz,Tom Vega,single", &["Ana Ruiz"], ""),
            ("place,hh/name,hh/age,group_a1/sex\n@@,Ana Ruiz,30,f", &["Ana Ruiz"], ""),
        ],
    );
    let file = "name,status,Last seen location,Current location\nAna Ruiz,alive,Bridge,Clinic";
    assert_eq!(give(&Laptop::start(), "people", file)["layout"]["questions"][0]["column"], "place");
}

#[test]
fn a_form_tools_own_columns_reviews_and_repeats_are_known() {
    check(
        "rosters",
        &["name", "notes"],
        as_csv,
        &[
            (
                "SubmissionDate,place,g-name,g-status,Status,ReviewState\n1,@@,Ana Ruiz,missing,,",
                &[],
                "whether the guest is here",
            ),
            ("place,name,PARENT_KEY,KEY\n@@,Ana Ruiz,uuid:1,uuid:1/member[1]", &["Ana Ruiz|"], ""),
            ("place,name,_index,_submission__validation_status\n@@,Trial Entry,1,Not Approved", &[], "Not Approved"),
            (
                "place,name,_uuid,_id\n@@,Ana Ruiz,a,1\n@@,Ana Ruiz,a,2\n@@,Bo Ruiz,a,3",
                &["Ana Ruiz|", "Bo Ruiz|"],
                "a second time",
            ),
            ("place,name,age,_uuid\n@@,Ana Ruiz,30,a\n@@,Ana Ruiz,31,a", &["Ana Ruiz|"], "with other answers"),
        ],
    );
}

#[test]
fn errors_placeholders_and_impossible_dates_are_never_values() {
    for save in [as_csv, as_workbook] {
        check(
            "rosters",
            &["name", "camp", "notes"],
            save,
            &[
                (
                    "place,first name,middle name,last name\n@@,Ana,N/A,Ruiz\n@@,Bo,NA,Chen",
                    &["Ana Ruiz|North|", "Bo Chen|North|"],
                    "read as blank",
                ),
                ("place,first name,last name\n@@,NA,LI\n@@,Na,Wu", &["NA LI|North|", "Na Wu|North|"], ""),
                (
                    "place,camp,name,diet,allergy\n@@,n/a,Ana Ruiz,n/a,none\nn/a,,Bo Chen,,",
                    &["Ana Ruiz|North|allergy: none"],
                    "It has no",
                ),
                ("place,name,Rh\n@@,Ana Ruiz,+\n@@,Bo Chen,-", &["Ana Ruiz|North|Rh: +", "Bo Chen|North|Rh: -"], ""),
                (
                    "place,camp,name,surname\n@@,#N/A,Ana,Ruiz\n@@,,Bo,#REF!\n@@,,#SPILL!,\n@@,#¡VALOR!,Cy,Dee",
                    &[],
                    "error",
                ),
                ("place,name,score\n@@,Ana Ruiz,#DIV/0!", &["Ana Ruiz|North|"], "was not imported"),
                ("place,name,left\n@@,Ana Ruiz,12/30/1899", &["Ana Ruiz|North|"], "read as blank"),
                (
                    "place,name,left\n@@,Sita Rai,2082-11-17\n@@,Omar Said,1447-09-12\n@@,Bo Chen,1970-01-01\n@@,Cy Dee,1/1/00",
                    &[],
                    "2082",
                ),
            ],
        );
    }
}

#[test]
fn a_workbook_keeps_its_types() {
    check(
        "rosters",
        &["name", "age", "notes"],
        as_workbook,
        &[
            ("place,name,do not disclose\n@@,Rosa Quintero,<c><f>D2</f><v/></c>", &[], "not been calculated"),
            ("place,name,do not disclose\n@@,Ana Ruiz,<c t=\"str\"><f>D2</f><v></v></c>", &["Ana Ruiz||"], ""),
            ("place,name,phone\n@@,Ana Ruiz,<c s=\"2\"><v>712345678</v></c>", &["Ana Ruiz||phone: 0712345678"], ""),
            ("place,name,age\n@@,Petra Novak,<c s=\"4\"><v>22</v></c>", &["Petra Novak|22 months|"], ""),
            ("place,name\n@@,<c s=\"3\" t=\"inlineStr\"><is><t>Bo Chen</t></is></c>", &[], "struck"),
            (
                "place,name\n@@,<c t=\"inlineStr\"><is><r><rPr><strike/></rPr><t>Bo</t></r><r><t>Li</t></r></is></c>",
                &[],
                "struck",
            ),
            ("place,name\n~@@,Bo Chen", &["Bo Chen||"], "hides this row"),
            ("place,name,age\n@@,Ana Ruiz,30,needs insulin", &["Ana Ruiz|30|4: needs insulin"], ""),
            ("place,name\n@@,Ana Ruiz\n@@,Bo Chen,<c r=\"XFD3\"><v>1</v></c>", &["Ana Ruiz||"], "XFD"),
        ],
    );
    check(
        "supplies",
        &["item", "quantity"],
        as_workbook,
        &[
            ("place,item,quantity\n@@,Rice,1.125\n@@,Oil,20&#44;00", &["Oil|20"], "not a whole number"),
            ("place,item,quantity\n@@,Rice,<c><f>50-10</f><v>0</v></c>", &[], "not been calculated"),
            ("place,item,quantity\n@@,Rice,<c s=\"4\"><f>50-10</f><v>40</v></c>", &["Rice|40"], ""),
        ],
    );
    let laptop = Laptop::start();
    let days = jiff::Timestamp::now().as_second() / 86_400 + 24_107 - (15 * 365 + 180);
    let rows = ["place,name,born", &format!("Gym,Petra Novak,{days}")];
    give(&laptop, "rosters", book(&rows, &[("<sheets>", "<workbookPr date1904=\"1\"/><sheets>")]));
    assert_eq!(exported(&laptop, "rosters", "Gym", &["age"]), ["15"]);
}

#[test]
fn every_filled_cell_is_stored_or_has_a_remark() {
    check(
        "rosters",
        &["name", "age", "notes"],
        as_csv,
        &[
            ("place,first name,last name\n@@,Hassan,Hassan", &["Hassan Hassan||"], ""),
            ("place,name,surname\n@@,Hassan,Hassan", &["Hassan Hassan||"], ""),
            ("place,name,age,age in months\n@@,Ana Ruiz,2,6", &["Ana Ruiz|2|age in months: 6"], ""),
            ("place,name,age\n@@,Ana Ruiz,3.4E+01", &["Ana Ruiz|34|"], ""),
            ("place,name,id\n@@,Ana Ruiz,R-17", &["Ana Ruiz||"], "not shown or exported"),
        ],
    );
    let laptop = Laptop::start();
    for (tag, added) in [("20260114", 1), ("20260207", 1), ("1", 1), ("2", 1), ("20260207", 0)] {
        let file = format!("ID,name,age,status,place\n{tag},Unknown,40,dead,Mortuary");
        assert_eq!(give(&laptop, "people", file)["added"], added, "{tag}");
        assert!(laptop.page("/v1/records?kind=sighting").source.contains(&format!("id: {tag}")));
    }
    let report = give(
        &laptop,
        "people",
        "person_record_id,full_name,medical needs,status\nexample.org/1,Ana Ruiz,insulin,believed_dead",
    );
    assert!(report["remarks"].to_string().contains("medical needs") && report["bad"] == 1, "{report}");
    assert_eq!(report["layout"]["columns"][2]["usage"], "unused");
}

#[test]
fn titles_totals_and_signatures_are_nobody() {
    check(
        "rosters",
        &["name"],
        as_csv,
        &[
            ("place,name,age\n@@,Ana Ruiz,30\nPrepared by:,Tom Vega,", &["Ana Ruiz"], "label"),
            ("place,name,age\n@@,Ana Ruiz,30\n,,\nImeandaliwa na,Tom Vega,", &["Ana Ruiz"], "signature"),
            ("place,name,age\n@@,Ana Ruiz,30\n,,\n@@,Bo Chen,", &["Ana Ruiz", "Bo Chen"], ""),
            (
                "place,name,age,bed\n@@,Ana Ruiz,30,1\nplace,name,bed,age\n@@,Bo Chen,40,9",
                &["Ana Ruiz"],
                "second table",
            ),
        ],
    );
    let laptop = Laptop::start();
    for file in [
        as_csv("Name,Age\nAna Ruiz,30\nName,Age\nBo Chen,40\nTotal missing: 2,"),
        as_csv("Name,Age\nElm Ford,\nAna Ruiz,31\nMill Ward,\nBo Chen,41"),
        as_csv("Name,Age\nAna Ruiz,33\nBo Chen,43\n,\nPrepared by,Tom Vega"),
        as_workbook("Name,Age,Sex\nAna Ruiz,32,f\nMill Ward\nBo Chen,42,m\n=A3:C3"),
    ] {
        let report = give(&laptop, "people?status=missing", file);
        assert_eq!(report["added"], 2, "{report}");
    }
}

#[test]
fn a_cell_that_a_spreadsheet_has_respelt_is_no_news() {
    let laptop = Laptop::start();
    for (subject, first, again) in [
        (
            "people",
            "name,status,Reported on\nAna Ruiz,missing,05/01/2027",
            "name,status,Reported on\nAna Ruiz,missing,@46392",
        ),
        ("people", "name,status,phone\nBo Chen,missing,0712345678", "name,status,phone\nBo Chen,missing,712345678"),
        ("rosters", "place,name,arrived\nMill,Ana Ruiz,14/03/2026", "place,name,arrived\nMill,Ana Ruiz,@46095"),
        ("rosters", "place,name,age\nMill,Li Wei,7-8", "place,name,age\nMill,Li Wei,8-Jul"),
    ] {
        assert_eq!(give(&laptop, subject, first)["added"], 1);
        let report = give(&laptop, subject, as_workbook(again));
        assert_eq!(report["already_here"], 1, "{report}");
    }
    laptop
        .create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Cy Dee", "age": "7-8", "bed": "3/12" } }));
    let export = laptop.page("/exchange/rosters").source;
    give(&laptop, "rosters", export.replace("\"7-8\"", "8-Jul").replace("\"3/12\"", "12-Mar"));
    assert_eq!(exported(&laptop, "rosters", "Gym", &["age", "bed", "disputed"]), ["7-8|3/12|"]);
}

#[test]
fn a_file_that_cannot_be_read_is_refused_in_its_own_words() {
    let stream: Vec<_> = "EncryptedPackage".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let styles = "<xf/>".repeat(1_000_000) + "</cellXfs>";
    let wide = format!("place,name{}\n{}", ",a".repeat(1000), format!("Gym,Bo{}\n", ",1".repeat(1000)).repeat(2700));
    let laptop = Laptop::start();
    for (subject, file, words) in [
        ("rosters", b"Lieu;Nom;Pr\xe9nom;\xc2ge\r\nGymnase;Martin;Paul;47\r\n".to_vec(), "UTF-8"),
        ("rosters", [b"\xd0\xcf\x11\xe0", &[0; 1020][..], &stream].concat(), "password"),
        ("rosters", b"%PDF-1.7\nplace,name".to_vec(), "PDF"),
        ("rosters", book(&["place,name"], &[("</cellXfs>", &styles)]), "too many styles"),
        ("rosters", wide.into(), "would become notes"),
        ("people", b"<?xml version=\"1.0\" encoding=\"ISO-8859-1\"?><pfif><person><full_name>Jos\xe9</full_name></person></pfif>".to_vec(), "UTF-8"),
    ] {
        let report = give(&laptop, subject, file);
        assert!(report["stopped"].to_string().contains(words) && report["added"] == 0, "{report}");
    }
}

#[test]
fn cells_that_share_one_long_text_do_not_each_copy_it() {
    let (row, strings) =
        (["<c t=\"s\"><v>0</v></c>"; 10].join(","), format!("<sst><si><t>{}</t></si>", "x".repeat(20_000_000)));
    let rows = [vec!["place,name"], vec![&*row; 20_000]].concat();
    let report = give(&Laptop::start(), "rosters", book(&rows, &[("<sst>", &strings)]));
    assert!(report["stopped"].to_string().contains("Split it"), "{}", report["stopped"]);
}

#[test]
fn no_device_is_enrolled_in_a_camp_that_is_an_error_or_a_placeholder() {
    let laptop = Laptop::start();
    for (camp, is_enrolled) in [("#N/A", false), ("N.A.", false), ("Nan", true)] {
        let list = laptop.file("devices.csv", &format!("name,role,camp\nphone-9,handheld,{camp}\n"));
        assert_eq!(laptop.run(&["enrol", "--csv", &list]).status.success(), is_enrolled, "{camp}");
    }
}
