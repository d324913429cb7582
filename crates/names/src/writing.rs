//! The writing system that a word was in before it was romanised.

/// Each has its own model of how its romanised letters are spelt in English. The order is that in which one of them
/// stands in for Latin, when two words are compared and neither is Latin: the earlier keeps more of a word's sound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Writing {
    #[default]
    Latin,
    Cyrillic,
    /// Greek, Armenian, Georgian, Ethiopic, and whatever else is not listed.
    Other,
    Kana,
    Hangul,
    /// The scripts of South and South-East Asia.
    Indic,
    Arabic,
    Hebrew,
    Han,
}

impl Writing {
    pub const ALL: [Self; 9] = {
        use Writing::*;
        [Latin, Cyrillic, Other, Kana, Hangul, Indic, Arabic, Hebrew, Han]
    };

    pub(crate) fn of(letter: char) -> Self {
        match letter {
            ..'\u{370}' | '\u{1e00}'..='\u{1eff}' | '\u{ff21}'..='\u{ff5a}' => Self::Latin,
            _ if !letter.is_alphabetic() => Self::Latin,
            '\u{400}'..='\u{52f}' => Self::Cyrillic,
            '\u{590}'..='\u{5ff}' | '\u{fb1d}'..='\u{fb4f}' => Self::Hebrew,
            '\u{600}'..='\u{77f}' | '\u{fb50}'..='\u{fdff}' | '\u{fe70}'..='\u{fefc}' => Self::Arabic,
            '\u{900}'..='\u{eff}' | '\u{1000}'..='\u{109f}' | '\u{1780}'..='\u{17ff}' => Self::Indic,
            '\u{3040}'..='\u{30ff}' | '\u{ff66}'..='\u{ff9f}' => Self::Kana,
            '\u{3400}'..='\u{9fff}' => Self::Han,
            '\u{ac00}'..='\u{d7af}' => Self::Hangul,
            _ => Self::Other,
        }
    }

    /// Whether a name in it is usually three syllables, with no space between them.
    pub(crate) fn is_of_syllables(self) -> bool {
        matches!(self, Self::Han | Self::Hangul)
    }

    /// The byte that follows a word of this writing in the stored vocabulary. It is part of the disk format.
    pub(crate) fn tag(self) -> u8 {
        match self {
            Self::Latin => b' ',
            Self::Cyrillic => 1,
            Self::Other => 2,
            Self::Kana => 3,
            Self::Hangul => 4,
            Self::Indic => 5,
            Self::Arabic => 6,
            Self::Hebrew => 7,
            Self::Han => 8,
        }
    }
}
