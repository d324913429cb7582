//! Whole files, through the crate's public interface.

mod xlsx;

use floodline_sheets::{Answers, Column, DateOrder, DecimalMark, Flaw, Holds, Need, Question, Sex, Sheet, Unreadable};

use crate::xlsx::workbook;

const COLUMNS: &[Column] = &[
    Column {
        hashtags: &["#loc+name", "#loc"],
        synonyms: &["site", "location", "lieu"],
        spans_rows: true,
        ..Column::new("place", Need::Required)
    },
    Column {
        hashtags: &["#beneficiary+name", "#beneficiary"],
        headings: &["full name", "nom"],
        ..Column::new("name", Need::Required)
    },
    Column {
        hashtags: &["#item+num"],
        holds: Holds::Count,
        qualifiers: &["stock"],
        ..Column::new("count", Need::Important)
    },
    Column { hashtags: &["#date"], holds: Holds::Date, ..Column::new("date", Need::Optional) },
    Column { headings: &["sexo"], holds: Holds::Sex, ..Column::new("sex", Need::Important) },
];

fn read_with(file: impl AsRef<[u8]>, answers: &Answers) -> Result<Sheet, Unreadable> {
    floodline_sheets::read(file.as_ref(), COLUMNS, answers, &"2027-01-08T12:00Z[UTC]".parse().unwrap())
}

fn read(file: impl AsRef<[u8]>) -> Sheet {
    read_with(file, &Answers::default()).unwrap()
}

/// Each row's place and name, or its flaw.
fn guests(sheet: &Sheet) -> Vec<String> {
    let guest = |row: floodline_sheets::Row| format!("{}/{}", row.text("place"), row.text("name"));
    sheet.rows().map(|row| row.flaw().map_or_else(|| guest(row), |flaw| format!("{flaw:?}"))).collect()
}

fn column_question(column: &str, candidates: &[&str]) -> Question {
    Question::Column { column: column.into(), candidates: candidates.iter().map(|&it| it.into()).collect() }
}

#[test]
fn one_table_reads_the_same_however_it_was_saved() {
    let utf_16 = |text: &str| [0xfeff].into_iter().chain(text.encode_utf16()).flat_map(u16::to_le_bytes).collect();
    let texts = [
        "place,name\nMill,Zoë\nMill,Bo",
        "\u{feff}sep=;\r\nNAME ;Place;\r\nZoe\u{308};Mill;\r\n;;\r\nBo;\"\"\"\";\r\n;;\r\n",
        "Guests at the Mill,,\nExported by:,Tom,\n\nplace|name\nMill|Zoë\nplace|name\nMill|Bo\nTotal:|2",
        "Place,Name\nLieu,Nom\n#loc +name,#Beneficiary+i_fr,do not delete\nMill,Zoë\nditto,Bo",
        "Place,Name\nLieu,Nom\nMill,Zoë\nMill,Bo",
        "a,b,Name\n#loc,#beneficiary,#contact+name\nMill,Zoë,Tom\nMill,Bo,Tom",
        "start;location;intake/site;intake/full_name;_id\n1;10.1 76.3 8 4;Mill;Zoë;5\n2;10.2 76.3 8 4;Mill;Bo;6",
        "SubmissionDate,intake-place,FullName,KEY\n1,Mill,Zoë,a\n2,Mill,Bo,b",
    ];
    for file in texts.map(Vec::from).into_iter().chain([utf_16("place\tname\r\nMill\tZoë\r\nMill\tBo\r\n")]) {
        assert_eq!(guests(&read(&file)), ["Mill/Zoë", "Mill/Bo"], "{}", String::from_utf8_lossy(&file));
    }
}

#[test]
fn lines_that_are_not_data_are_listed_and_other_columns_are_handed_over() {
    let sheet = read("Title\nplace,name,diet,_uuid\nMill,Bo,halal,x\nMill,Grand total\n");
    assert_eq!(sheet.lines_that_are_not_data(), [1, 4]);
    assert_eq!(sheet.rows().flat_map(|row| row.others()).collect::<Vec<_>>(), [("diet", "halal")]);
}

#[test]
fn a_row_that_is_called_a_total_of_something_is_one_if_it_is_the_sum() {
    let sheet = read(
        "place,name,count\nMill,Rice,30\nMill,Oil,4\nMill,Total food,34\nMill,Total Care wipes,9\nMill,Total: 3 items,43",
    );
    assert_eq!(guests(&sheet), ["Mill/Rice", "Mill/Oil", "Mill/Total Care wipes"]);
}

#[test]
fn a_row_that_cannot_be_trusted_has_a_flaw() {
    let sheet = read(b"place,name\nMill,Bo,Chen\nMill,\nMill,#REF!\nMill,Zo\xeb\nMill,Li\nname,place\nBo,Mill\n");
    let flaws = [Flaw::ExtraCells, Flaw::Lacks("name"), Flaw::ErrorValue("name"), Flaw::NotUtf8].map(Some);
    let expected = flaws.into_iter().chain([None, Some(Flaw::OtherTable { line: 7 })]);
    assert_eq!(sheet.rows().map(|row| row.flaw()).collect::<Vec<_>>(), expected.collect::<Vec<_>>());
}

#[test]
fn a_column_that_is_in_doubt_is_asked_about() {
    for (headings, question) in [
        ("place,name,full name", column_question("name", &["name", "full name"])),
        ("site,location,name", column_question("place", &["site", "location"])),
        ("place,adult/name,child/name", column_question("name", &["adult/name", "child/name"])),
        ("place,reporter/name,mp_nm", column_question("name", &["reporter/name"])),
        ("place,Contact name", column_question("name", &["Contact name"])),
        ("place,Name\n#loc,#contact+name", column_question("name", &["Name"])),
        ("place,name,Needed\n#loc,#beneficiary,#item+num+needed", column_question("count", &["Needed"])),
        ("place,नाम", column_question("name", &[])),
    ] {
        assert_eq!(read(headings).questions(), [question], "{headings}");
    }
    let sheet = read("#loc,#beneficiary,#item+num+needed,#item+num+stock,#date+expiry\nMill,Rice,500,20,2031-05-30");
    let row = sheet.rows().next().unwrap();
    assert_eq!((row.count("count"), row.date("date")), (Some(20), None));
}

#[test]
fn an_answer_names_a_column_by_heading_or_number_or_names_none() {
    let answers = |pairs: &[(&str, &str)]| Answers {
        columns: pairs.iter().map(|&(column, answer)| (column.into(), answer.into())).collect(),
        ..Answers::default()
    };
    let file = "सूची\nठाउँ;नाम;name;count needed\nMill;Bo;Tom;4";
    let sheet = read_with(file, &answers(&[("place", "1"), ("name", "नाम"), ("count", "")])).unwrap();
    assert_eq!(guests(&sheet), ["Mill/Bo"]);
    assert_eq!(read_with(file, &answers(&[("name", "9")])).unwrap_err(), Unreadable::NoSuch("9".into()));
}

fn with_cells(heading: &str, cells: &[&str], answers: &Answers) -> Sheet {
    let rows: String = cells.iter().map(|cell| format!("Mill;Bo;{cell}\n")).collect();
    read_with(format!("place;name;{heading}\n{rows}"), answers).unwrap()
}

#[test]
fn a_convention_is_taken_from_the_other_cells_or_from_the_person_and_never_guessed() {
    let none = Answers::default();
    let given = Answers {
        dates: Some(DateOrder::MonthFirst),
        decimal: Some(DecimalMark::Comma),
        m_is: Some(Sex::Female),
        ..Answers::default()
    };
    let day = |cells, answers| {
        with_cells("date", cells, answers).rows().next().unwrap().date("date").unwrap().day.to_string()
    };
    assert_eq!([day(&["05/01/27", "20/12/26"], &none), day(&["05/01/27"], &given)], ["2027-01-05", "2027-05-01"]);
    let year_first = Answers { dates: Some(DateOrder::YearFirst), ..Answers::default() };
    assert_eq!([day(&["27-01-20"], &year_first), day(&["27-01-20", "20-12-26"], &none)], ["2027-01-20", "2020-01-27"]);
    let count = |cells, answers| with_cells("count", cells, answers).rows().next().unwrap().count("count").unwrap();
    assert_eq!(
        [count(&["2.000", "3.50"], &none), count(&["2.000", "3,5"], &none), count(&["2.000"], &given)],
        [2, 2000, 2000]
    );
    assert_eq!(read("place,name,count\nMill,Rice,\"1,250\"").rows().next().unwrap().count("count"), Some(1250));
    let sex = |heading, cells, answers| with_cells(heading, cells, answers).rows().next().unwrap().sex("sex").unwrap();
    assert_eq!([sex("sexo", &["M", "F"], &none), sex("sex", &["M"], &none)], [Sex::Male; 2]);
    assert_eq!([sex("sex", &["M", "H"], &none), sex("sexo", &["m"], &given)], [Sex::Female; 2]);

    for (heading, cells, question) in [
        ("date", &["05/01/27"][..], Question::Dates { line: 2, cell: "05/01/27".into() }),
        ("date", &["20/12/26", "12/20/26", "5/1/27"], Question::Dates { line: 4, cell: "5/1/27".into() }),
        ("date", &["27-01-20", "26-12-30"], Question::Dates { line: 2, cell: "27-01-20".into() }),
        ("count", &["7", "1.250"], Question::Decimal { line: 3, cell: "1.250".into() }),
        ("sex", &["M", "V"], Question::MIs { line: 2 }),
        ("sexo", &["M"], Question::MIs { line: 2 }),
        ("sex", &["F", "H", "M"], Question::MIs { line: 4 }),
    ] {
        assert_eq!(with_cells(heading, cells, &none).questions(), [question]);
    }
}

#[test]
fn a_workbook_gives_the_sheet_that_has_the_columns_and_asks_if_several_do() {
    let list: &[&str] = &["place,name,count,date", "Mill,Rice,29.999999999999996,@46392"];
    let sheet = read(workbook(&[("Help", &["Fill in the list"]), ("List", list), ("Spare", &[])]));
    let row = sheet.rows().next().unwrap();
    assert_eq!((row.line(), row.count("count"), row.text("date")), (2, Some(30), "2027-01-05"));
    assert_eq!(sheet.unread_sheets(), ["Help"]);

    let two = workbook(&[("North", list), ("South", &["place,name", "Gym,Oil"])]);
    assert_eq!(read(&two).questions(), [Question::Sheet { names: vec!["North".into(), "South".into()] }]);
    let south = Answers { sheet: Some("South".into()), ..Answers::default() };
    assert_eq!(guests(&read_with(&two, &south).unwrap()), ["Gym/Oil"]);
}

#[test]
fn a_file_that_is_no_table_is_refused_with_the_cause() {
    let cause = |file: &[u8]| read_with(file, &Answers::default()).unwrap_err();
    assert_eq!(cause(b" \n,,\n"), Unreadable::Empty);
    assert_eq!(cause(b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1\0\0"), Unreadable::NotText);
    assert_eq!(cause(b"p\0l\0a\0c\0e\0,\0n\0a\0m\0e\0"), Unreadable::NotText);
    assert_eq!(cause(("place,name\n".to_owned() + &"a\",\"b\n".repeat(20_000)).as_bytes()), Unreadable::StrayQuotes);
    assert_eq!(cause("a,b\n".repeat(floodline_sheets::MAX_ROWS + 9).as_bytes()), Unreadable::TooLarge);
    let whole = workbook(&[("List", &["place,name"])]);
    assert!(matches!(cause(&whole[..whole.len() / 2]), Unreadable::BadWorkbook(_)));
}

#[test]
fn headings_of_several_rows_are_read_as_one() {
    const SPLIT: &[Column] = &[
        COLUMNS[0],
        Column::new("name", Need::RequiredOr("first name")),
        Column::new("first name", Need::Optional),
        Column::new("last name", Need::Important),
    ];
    let workbooks: [&[&str]; 6] = [
        &["Place,Name,", ",First,Last", "Mill,Ana,Ruiz", "=A1:A2 B1:C1"],
        &["Place,Name,", ",First,Last", "Mill,Ana,Ruiz", "=B1:C1"],
        &["Our list,,", "Place,Name,", ",First name,Last name", "Mill,Ana,Ruiz", "=A1:C1 A2:A3 B2:C2"],
        &[",Name,", "Place,First,Last", "Mill,Ana,Ruiz", "=B1:C1"],
        &["Place,Guest,", ",Name,", ",First name,Last name", "Mill,Ana,Ruiz", "=A1:A3 B1:C1 B2:C2"],
        &["Name,,", "Place,First name,Last name", "Mill,Ana,Ruiz", "=A1:C1"],
    ];
    let saved_as_csv = b"Place,Name,\n,First,Last\nMill,Ana,Ruiz".to_vec();
    let files = workbooks.map(|rows| workbook(&[("List", rows)])).into_iter().chain([saved_as_csv]);
    for (nth, file) in files.enumerate() {
        let now = "2027-01-08T12:00Z[UTC]".parse().unwrap();
        let sheet = floodline_sheets::read(&file, SPLIT, &Answers::default(), &now).unwrap();
        assert_eq!(sheet.questions(), [], "file {nth}");
        let rows: Vec<_> =
            sheet.rows().map(|row| ["place", "first name", "last name"].map(|it| row.text(it))).collect();
        assert_eq!(rows, [["Mill", "Ana", "Ruiz"]], "file {nth}");
    }
}

#[test]
fn one_heading_over_two_columns_is_asked_about_if_both_have_data() {
    let sheet = read(workbook(&[("List", &["place,name,", "Mill,Ana,Ruiz", "=B1:C1"])]));
    assert_eq!(sheet.questions(), [column_question("name", &["name", "name"])]);
    let sheet = read(workbook(&[("List", &["place,,name", "Mill,,Ana", "=A1:B1 A2:B2"])]));
    assert_eq!(guests(&sheet), ["Mill/Ana"]);
}

#[test]
fn a_cell_that_is_merged_down_is_in_each_of_its_rows_but_makes_no_second_guest() {
    let rows =
        ["place,name,date", "Mill,Ana,2027-01-05", ",Bo,", ",Li,", ",,2027-01-06", ",Tom,", "=A2:A5 B4:B5 C2:C3"];
    let sheet = read(workbook(&[("List", &rows)]));
    assert_eq!(guests(&sheet), ["Mill/Ana", "Mill/Bo", "Mill/Li", "Merged(\"name\")", "Lacks(\"place\")"]);
    assert_eq!(sheet.rows().nth(1).unwrap().text("date"), "2027-01-05");
}

#[test]
fn a_submission_that_its_reviewer_has_rejected_is_not_used() {
    for file in [
        "place,name,_id,_validation_status\nMill,Ana,1,Approved\nMill,Bo,2,Not Approved\nMill,Li,3,On Hold",
        "place,name,_validation_status\nMill,Ana,\nMill,Bo,validation_status_not_approved\nMill,Li,",
        "SubmissionDate,place,name,ReviewState\n1,Mill,Ana,approved\n2,Mill,Bo,rejected\n3,Mill,Li,hasIssues",
    ] {
        assert_eq!(guests(&read(file)), ["Mill/Ana", "Rejected", "Mill/Li"], "{file}");
    }
}
