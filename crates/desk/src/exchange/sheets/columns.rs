//! The columns that each kind of sheet may have. `docs/sheets.md` lists them.

use floodline_sheets::Need::{Important, Optional, Required, RequiredOr};
use floodline_sheets::{Column, Holds};

use super::stay;

const PLACE: Column = Column {
    holds: Holds::Place,
    hashtags: &["#loc+name", "#loc+shelter", "#loc+site", "#loc"],
    synonyms: &["shelter", "site", "location", "warehouse", "lugar", "albergue", "refugio", "lieu", "abri"],
    qualifiers: &["name", "shelter", "site", "current"],
    spans_rows: true,
    ..Column::new("place", RequiredOr("camp"))
};
const CAMP: Column =
    Column { holds: Holds::Place, hashtags: &["#loc+camp"], qualifiers: &["name"], ..Column::new("camp", Optional) };
const ID: Column = Column {
    hashtags: &["#meta+id", "#beneficiary+id", "#item+id"],
    qualifiers: &["guest", "beneficiary", "registration", "item"],
    ..Column::new("id", Optional)
};
const NOTES: Column = Column {
    holds: Holds::Words,
    hashtags: &["#description+notes"],
    synonyms: &["note", "remarks", "comments"],
    ..Column::new("notes", Optional)
};
const UPDATED: Column = Column {
    holds: Holds::Date,
    hashtags: &["#date+updated"],
    synonyms: &["as of", "modified"],
    qualifiers: &["last", "date", "at", "on"],
    ..Column::new("updated", Optional)
};
const DISPUTED: Column = Column { hashtags: &["#status+disputed"], ..Column::new("disputed", Optional) };
const UNREAD: Column = Column { hashtags: &["#description+unread"], ..Column::new("unread", Optional) };
const VERSION: Column = Column { hashtags: &["#meta+version"], ..Column::new("version", Optional) };

const NAME: Column = Column {
    holds: Holds::Name,
    hashtags: &["#beneficiary+name", "#affected+name", "#beneficiary", "#name"],
    headings: &["fullname", "guest", "beneficiary", "nombre", "nom", "nome"],
    qualifiers: &["full", "guest", "beneficiary", "person", "evacuee", "resident", "completo", "complet"],
    ..Column::new("name", RequiredOr("given name"))
};
const GIVEN_NAME: Column = Column {
    holds: Holds::Name,
    hashtags: &["#beneficiary+first", "#beneficiary+given", "#beneficiary+firstname"],
    headings: &["first name", "firstname", "forename", "given names", "nombres", "prenom"],
    qualifiers: &["name", "guest"],
    ..Column::new("given name", Optional)
};
const MIDDLE_NAME: Column = Column {
    holds: Holds::Name,
    hashtags: &["#beneficiary+middle"],
    qualifiers: &["name"],
    ..Column::new("middle name", Optional)
};
const FAMILY_NAME: Column = Column {
    holds: Holds::Name,
    hashtags: &["#beneficiary+last", "#beneficiary+family", "#beneficiary+surname", "#beneficiary+lastname"],
    headings: &["last name", "lastname", "surname", "apellido", "apellidos", "sobrenome", "nom famille"],
    qualifiers: &["name", "guest", "paterno", "primer"],
    ..Column::new("family name", Important)
};
const SECOND_FAMILY_NAME: Column = Column {
    holds: Holds::Name,
    headings: &["second surname", "apellido materno", "segundo apellido"],
    ..Column::new("second family name", Optional)
};
const AGE: Column = Column {
    hashtags: &["#beneficiary+age", "#affected+age", "#indicator+age", "#age"],
    headings: &["edad", "idade", "alter", "umur", "umri", "возраст", "العمر", "उम्र", "年龄"],
    synonyms: &["how old are you", "years old"],
    qualifiers: &["years", "year", "yrs", "yr", "anos", "ans", "approx", "estimated", "guest", "child", "num"],
    ..Column::new("age", Important)
};
const MONTHS: Column = Column {
    hashtags: &["#beneficiary+age+months", "#affected+age+months", "#indicator+age+months", "#age+months"],
    headings: &["age months", "age month", "age mo", "age mths", "age mois", "edad meses", "idade meses"],
    qualifiers: &["guest", "child", "num"],
    ..Column::new("age in months", Important)
};
const AGE_UNIT: Column = Column {
    hashtags: &["#beneficiary+age+unit"],
    headings: &["age units", "age type"],
    ..Column::new("age unit", Important)
};
const BORN: Column = Column {
    holds: Holds::Date,
    hashtags: &["#date+birth", "#date+dob", "#beneficiary+dob"],
    headings: &[
        "date birth",
        "year birth",
        "birthdate",
        "birthday",
        "dob",
        "d o b",
        "fecha nacimiento",
        "date naissance",
    ],
    qualifiers: &["guest", "child", "date", "dd", "mm", "yy", "yyyy"],
    ..Column::new("born", Important)
};
const SEX: Column = Column {
    holds: Holds::Sex,
    hashtags: &["#beneficiary+sex", "#affected+sex", "#indicator+sex", "#sex", "#beneficiary+gender"],
    synonyms: &["gender", "sexo", "sexe", "genero"],
    qualifiers: &["m", "f", "h", "x", "male", "female", "other", "guest", "child"],
    ..Column::new("sex", Important)
};
const BED: Column = Column {
    hashtags: &["#loc+bed", "#beneficiary+bed"],
    synonyms: &["cot", "cama", "lit"],
    qualifiers: &["no", "number"],
    ..Column::new("bed", Optional)
};
pub const ARRIVED: Column = Column {
    holds: Holds::Date,
    hashtags: &["#date+arrival", "#date+checkin", "#date+start", "#date+entry", "#date+registration", "#date"],
    headings: &[
        "arrival",
        "checkin",
        "check in",
        "checked in",
        "admitted",
        "admission",
        "llegada",
        "ingreso",
        "arrivee",
    ],
    synonyms: &[
        "date",
        "fecha",
        "registered",
        "registration date",
        "entry date",
        "intake date",
        "since",
        "arrival time",
        "check in time",
    ],
    qualifiers: &["date", "on", "at", "fecha", "shelter", "d", "dd", "mm", "yy", "yyyy"],
    ..Column::new("arrived", Optional)
};
const LEFT: Column = Column {
    holds: Holds::Date,
    hashtags: &["#date+departure", "#date+checkout", "#date+left", "#date+exit", "#date+end"],
    headings: &[
        "checkout",
        "check out",
        "checked out",
        "departure",
        "departed",
        "exit",
        "discharged",
        "date out",
        "salida",
        "depart",
        "sortie",
    ],
    qualifiers: &["date", "time", "on", "at", "fecha", "shelter"],
    ..Column::new("left", Important)
};
const STATUS: Column = Column {
    holds: Holds::Status,
    hashtags: &["#status"],
    synonyms: &["estado", "statut"],
    qualifiers: &["current", "guest", "person"],
    telling: Some(stay::tells_of_a_status),
    revealing: Some(stay::reveals_a_status),
    ..Column::new("status", Optional)
};
pub const DIED: Column = Column {
    holds: Holds::Date,
    hashtags: &["#date+death"],
    headings: &["deceased", "dead", "date death"],
    qualifiers: &["date", "on"],
    telling: Some(stay::is_not_no),
    revealing: Some(stay::reveals_a_death),
    stems: stay::DEATH_STEMS,
    ..Column::new("died", Optional)
};

/// A stem does not show whether "yes" allows disclosure or forbids it, so both columns are asked about.
const DISCLOSURE_STEMS: &[&str] = &[
    "consent",
    "consenso",
    "confidenti",
    "confidenci",
    "disclos",
    "nondisclos",
    "divulg",
    "privacy",
    "privacid",
    "anonym",
    "anonim",
    "opt out",
    "opted out",
    "not release",
    "not tell",
    "not reveal",
    "not list",
    "keep private",
    "keep secret",
    "permission",
    "autoriza ",
    "autorizac",
    "autorisation",
    "compartir",
    "compartilhar",
    "partager",
    "publicar",
    "publier",
    "einwillig",
    "vertraulich",
    "persetujuan",
    "rahasia",
    "idhini",
    "соглас",
    "згод",
    "конфиденц",
    "конфіденц",
    "موافق",
    "सहमति",
    "同意",
    "保密",
];

const WITHHOLD: Column = Column {
    headings: &["do not share", "do not publish", "withhold", "withheld", "confidential", "protected", "restricted"],
    synonyms: &["no consent", "no consent share", "no publish", "no share", "no disclosure"],
    qualifiers: &["to", "location", "details", "information"],
    protects: true,
    stems: DISCLOSURE_STEMS,
    ..Column::new("do not disclose", Important)
};
const CONSENT: Column = Column {
    holds: Holds::Words,
    headings: &["consent share", "consent publish", "consent disclose", "may share", "can share", "ok share", "public"],
    synonyms: &["disclose", "publish", "share"],
    qualifiers: &["to", "given", "location", "details", "information"],
    protects: true,
    stems: DISCLOSURE_STEMS,
    ..Column::new("consent", Important)
};

pub const GUESTS: &[Column] = &[
    PLACE,
    CAMP,
    NAME,
    GIVEN_NAME,
    MIDDLE_NAME,
    FAMILY_NAME,
    SECOND_FAMILY_NAME,
    AGE,
    MONTHS,
    AGE_UNIT,
    BORN,
    SEX,
    BED,
    ARRIVED,
    LEFT,
    WITHHOLD,
    CONSENT,
    STATUS,
    DIED,
    ID,
    NOTES,
    UPDATED,
    DISPUTED,
    VERSION,
    UNREAD,
];

pub const SUPPLIES: &[Column] = &[
    PLACE,
    CAMP,
    Column {
        hashtags: &["#item+name", "#item"],
        synonyms: &["supply", "product", "commodity", "articulo", "article"],
        qualifiers: &["name", "description"],
        spans_rows: true,
        ..Column::new("item", Required)
    },
    Column {
        holds: Holds::Count,
        hashtags: &["#item+num", "#item+quantity", "#item+stock", "#quantity", "#capacity"],
        synonyms: &["qty", "pieces", "pcs", "count", "amount", "stock", "on hand", "balance", "cantidad", "quantite"],
        qualifiers: &["stock", "on", "hand", "available", "current", "counted", "remaining", "closing"],
        ..Column::new("quantity", Required)
    },
    Column {
        hashtags: &["#item+unit"],
        synonyms: &["uom", "unidad", "unite"],
        qualifiers: &["measure"],
        ..Column::new("unit", Optional)
    },
    Column {
        hashtags: &["#date+updated", "#date+counted", "#date+reported", "#date"],
        synonyms: &["as of", "modified", "date", "count date", "date counted", "stocktake date", "fecha"],
        ..UPDATED
    },
    ID,
    NOTES,
    DISPUTED,
    VERSION,
];

pub const PEOPLE: &[Column] = &[
    NAME,
    GIVEN_NAME,
    MIDDLE_NAME,
    FAMILY_NAME,
    SECOND_FAMILY_NAME,
    AGE,
    MONTHS,
    AGE_UNIT,
    BORN,
    SEX,
    Column { need: Important, ..STATUS },
    DIED,
    Column { need: Important, qualifiers: &["name", "last", "seen", "known", "found", "current"], ..PLACE },
    CAMP,
    Column {
        holds: Holds::Date,
        hashtags: &["#date+seen", "#date"],
        // "Last seen" alone could as well be a place, so it is asked about.
        synonyms: &["date", "date last seen", "last seen on", "date found", "fecha"],
        qualifiers: &["date", "on", "time"],
        ..Column::new("seen", Important)
    },
    Column {
        hashtags: &["#contact", "#contact+phone", "#contact+name"],
        synonyms: &["phone", "reported by"],
        qualifiers: &["phone", "number", "details"],
        ..Column::new("contact", Optional)
    },
    Column { holds: Holds::Words, hashtags: &["#description"], ..Column::new("description", Optional) },
    NOTES,
    WITHHOLD,
    CONSENT,
    Column { synonyms: &["no", "number", "s n", "sr no", "serial", "row"], ..ID },
];

/// Person Finder's CSV has PFIF's fields as its headings. The first two show that a file is one, and the rest are read by name.
pub const PERSON_FINDER: &[Column] =
    &[Column::new("person_record_id", Required), Column::new("note_record_id", Optional), WITHHOLD, CONSENT];

/// Whether a text has a known word for a death or for secrecy.
pub fn is_alarming(text: &str) -> bool {
    stay::may_tell_of_a_death(text) || crate::exchange::understanding::has_a_stem(text, DISCLOSURE_STEMS)
}
