//! Workbooks for tests, here and at the desk.

use std::io::{Cursor, Write};

/// A workbook with these sheets. A cell is a number if it can be, and one that begins with `@` is formatted as a date.
pub fn workbook(sheets: &[(&str, &[&str])]) -> Vec<u8> {
    rewritten_workbook(sheets, &[])
}

/// The same, with the second of each pair in place of the first all through its XML. A cell may also be given as XML.
pub fn rewritten_workbook(sheets: &[(&str, &[&str])], changes: &[(&str, &str)]) -> Vec<u8> {
    let cell = |text: &str| match text.strip_prefix('@') {
        Some(days) => format!("<c s=\"1\"><v>{days}</v></c>"),
        None if text.starts_with("<c") => text.into(),
        None if text.parse::<f64>().is_ok() => format!("<c><v>{text}</v></c>"),
        None => format!("<c t=\"inlineStr\"><is><t>{text}</t></is></c>"),
    };
    let schema = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    let link = |id: &str, kind: &str, to: &str| {
        format!("<Relationship Id=\"{id}\" Type=\"{schema}/{kind}\" Target=\"{to}\"/>")
    };
    let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
    let mut add = |path: &str, xml: String| {
        archive.start_file(path, zip::write::SimpleFileOptions::default()).unwrap();
        let xml = changes.iter().fold(xml, |xml, (old, new)| xml.replace(old, new));
        archive.write_all(xml.as_bytes()).unwrap();
    };
    let (mut names, mut links) = (String::new(), String::new());
    for (name, rows) in sheets {
        // A row such as `=A1:A2 B1:C1` lists the merged ranges.
        let ranges = rows.iter().filter_map(|row| row.strip_prefix('=')).flat_map(str::split_whitespace);
        let merges: String = ranges.map(|range| format!("<mergeCell ref=\"{range}\"/>")).collect();
        let rows = rows.iter().filter(|row| !row.starts_with('='));
        let rows: String =
            rows.map(|row| format!("<row>{}</row>", row.split(',').map(cell).collect::<String>())).collect();
        let xml = format!("<worksheet><sheetData>{rows}</sheetData><mergeCells>{merges}</mergeCells></worksheet>");
        add(&format!("xl/{name}.xml"), xml);
        names += &format!("<sheet name=\"{name}\" r:id=\"{name}\"/>");
        links += &link(name, "worksheet", &format!("{name}.xml"));
    }
    add("_rels/.rels", format!("<Relationships>{}</Relationships>", link("r", "officeDocument", "xl/workbook.xml")));
    add("xl/_rels/workbook.xml.rels", format!("<Relationships>{links}</Relationships>"));
    add("xl/sharedStrings.xml", "<sst></sst>".into());
    add("xl/workbook.xml", format!("<workbook xmlns:r=\"{schema}\"><sheets>{names}</sheets></workbook>"));
    add(
        "xl/styles.xml",
        "<styleSheet><cellXfs><xf numFmtId=\"0\"/><xf numFmtId=\"14\"/></cellXfs></styleSheet>".into(),
    );
    archive.finish().unwrap().into_inner()
}
