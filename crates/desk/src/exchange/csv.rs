//! Splits a CSV file into rows, in bounded memory. A stray quotation mark spoils only its own row.

use std::collections::VecDeque;
use std::io::{self, BufRead};

/// No write may be larger, so neither need a row be.
pub const MAX_ROW_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TooLong,
    StrayQuote,
    NotUtf8,
}

/// One row, which takes several lines if a quoted cell does.
pub struct RawRow {
    pub first_line: u64,
    pub last_line: u64,
    pub cells: Vec<String>,
    pub flaw: Option<Flaw>,
}

pub struct Reader<'a> {
    file: &'a mut dyn BufRead,
    /// Lines that have been read and not yet used, without their ends. One that is too long is cut, but stays too long.
    ahead: VecDeque<Vec<u8>>,
    pub lines_used: u64,
    follows_a_return: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    CellStart,
    Plain,
    Quoted,
    /// After a quotation mark that closes a cell, unless another follows.
    Closed,
}

impl<'a> Reader<'a> {
    pub fn new(file: &'a mut dyn BufRead) -> Self {
        Self { file, ahead: VecDeque::new(), lines_used: 0, follows_a_return: false }
    }

    /// Adds a line to `ahead`, unless the file has ended. A line ends with LF, CR or both.
    fn read_line(&mut self) -> io::Result<bool> {
        let mut line = Vec::new();
        loop {
            let bytes = self.file.fill_buf()?;
            if bytes.is_empty() && line.is_empty() {
                return Ok(false);
            }
            if std::mem::take(&mut self.follows_a_return) && bytes.first() == Some(&b'\n') {
                self.file.consume(1);
                continue;
            }
            let end = bytes.iter().position(|byte| b"\r\n".contains(byte));
            line.extend(bytes[..end.unwrap_or(bytes.len())].iter().take(MAX_ROW_BYTES + 1 - line.len()));
            self.follows_a_return = end.is_some_and(|end| bytes[end] == b'\r');
            let used = end.map_or(bytes.len(), |end| end + 1);
            self.file.consume(used);
            if end.is_some() || used == 0 {
                if self.lines_used == 0 && self.ahead.is_empty() && line.starts_with("\u{feff}".as_bytes()) {
                    line.drain(.."\u{feff}".len());
                }
                self.ahead.push_back(line);
                return Ok(true);
            }
        }
    }

    /// The next row, which stays the next until it is given to `advance`.
    pub fn peek(&mut self, delimiter: u8) -> io::Result<Option<RawRow>> {
        if self.ahead.is_empty() && !self.read_line()? {
            return Ok(None);
        }
        let first_line = self.lines_used + 1;
        let spoiled =
            |flaw| Ok(Some(RawRow { first_line, last_line: first_line, cells: Vec::new(), flaw: Some(flaw) }));
        let (mut cells, mut cell, mut state) = (Vec::new(), Vec::new(), State::CellStart);
        let (mut lines, mut bytes, mut cell_began_on) = (0, 0, 0);
        loop {
            bytes += self.ahead[lines].len() + 1;
            if bytes > MAX_ROW_BYTES {
                return spoiled(if lines == 0 { Flaw::TooLong } else { Flaw::StrayQuote });
            }
            for &byte in &self.ahead[lines] {
                match (state, byte) {
                    (State::Quoted, b'"') => state = State::Closed,
                    (State::Quoted, _) => cell.push(byte),
                    (State::CellStart, b'"') => (state, cell_began_on) = (State::Quoted, lines),
                    (State::Closed, b'"') => {
                        cell.push(byte);
                        state = State::Quoted;
                    }
                    _ if byte == delimiter => {
                        cells.push(std::mem::take(&mut cell));
                        state = State::CellStart;
                    }
                    (State::CellStart | State::Closed, b' ') => cell.push(byte),
                    // The mark that seemed to close this cell opens one in a later row.
                    (State::Closed, _) if cell_began_on < lines => return spoiled(Flaw::StrayQuote),
                    _ => {
                        cell.push(byte);
                        state = State::Plain;
                    }
                }
            }
            lines += 1;
            if state != State::Quoted {
                break;
            }
            if lines == self.ahead.len() && !self.read_line()? {
                return spoiled(Flaw::StrayQuote);
            }
            cell.push(b'\n');
        }
        cells.push(cell);
        Ok(Some(RawRow {
            first_line,
            last_line: self.lines_used + lines as u64,
            flaw: cells.iter().any(|cell| std::str::from_utf8(cell).is_err()).then_some(Flaw::NotUtf8),
            cells: cells.iter().map(|cell| String::from_utf8_lossy(cell).trim().to_owned()).collect(),
        }))
    }

    pub fn advance(&mut self, row: &RawRow) {
        self.ahead.drain(..(row.last_line - self.lines_used) as usize);
        self.lines_used = row.last_line;
    }
}
