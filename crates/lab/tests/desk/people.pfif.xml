<?xml version="1.0" encoding="UTF-8"?>
<pfif:pfif xmlns:pfif="http://zesty.ca/pfif/1.4">
  <pfif:note>
    <pfif:note_record_id>relief.example.org/note.2</pfif:note_record_id>
    <pfif:person_record_id>relief.example.org/person.4</pfif:person_record_id>
    <pfif:author_name>Harbour office</pfif:author_name>
    <pfif:source_date>2024-05-03T08:00:00Z</pfif:source_date>
    <pfif:status>information_sought</pfif:status>
    <pfif:text>A note that comes before its person.</pfif:text>
  </pfif:note>
  <pfif:person>
    <pfif:person_record_id>relief.example.org/person.1</pfif:person_record_id>
    <pfif:author_name>Tom &amp; Jo</pfif:author_name>
    <pfif:source_date>2024-05-01T10:00:00Z</pfif:source_date>
    <pfif:full_name>Ren&#233;e Dubois</pfif:full_name>
    <pfif:description><![CDATA[Red scarf, <1.60 m]]></pfif:description>
    <pfif:sex>female</pfif:sex>
    <pfif:age>30-35</pfif:age>
    <pfif:home_postal_code>04510</pfif:home_postal_code>
    <pfif:note>
      <pfif:note_record_id>relief.example.org/note.1</pfif:note_record_id>
      <pfif:author_name>Field team</pfif:author_name>
      <pfif:source_date>2024-05-02T09:00:00Z</pfif:source_date>
      <pfif:status>is_note_author</pfif:status>
      <pfif:last_known_location>Stadium</pfif:last_known_location>
      <pfif:text>I am well.</pfif:text>
    </pfif:note>
  </pfif:person>
  <pfif:person>
    <pfif:person_record_id>relief.example.org/person.2</pfif:person_record_id>
    <pfif:source_date>last Tuesday</pfif:source_date>
    <pfif:full_name>Bad Date</pfif:full_name>
  </pfif:person>
  <pfif:person>
    <pfif:person_record_id>relief.example.org/person.3</pfif:person_record_id>
    <pfif:expiry_date>2024-06-01T00:00:00Z</pfif:expiry_date>
    <pfif:source_date>2024-05-01T10:00:00Z</pfif:source_date>
    <pfif:full_name>Long Expired</pfif:full_name>
  </pfif:person>
  <pfif:person>
    <pfif:person_record_id>relief.example.org/person.4</pfif:person_record_id>
    <pfif:expiry_date>2999-01-01T00:00:00Z</pfif:expiry_date>
    <pfif:source_date>2024-05-01T11:00:00Z</pfif:source_date>
    <pfif:full_name>Kwame Mensah</pfif:full_name>
  </pfif:person>
</pfif:pfif>
