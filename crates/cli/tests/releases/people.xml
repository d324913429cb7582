<pfif:pfif xmlns:pfif="http://zesty.ca/pfif/1.4">
  <pfif:person>
    <pfif:person_record_id>example.org/1</pfif:person_record_id>
    <pfif:source_date>2024-05-01T11:00:00Z</pfif:source_date>
    <pfif:full_name>Graciela Montenegro</pfif:full_name>
    <pfif:note>
      <pfif:note_record_id>example.org/2</pfif:note_record_id>
      <pfif:author_name>Relief office</pfif:author_name>
      <pfif:source_date>2024-05-02T09:00:00Z</pfif:source_date>
      <pfif:status>believed_alive</pfif:status>
      <pfif:text>Seen at the ferry landing.</pfif:text>
    </pfif:note>
  </pfif:person>
</pfif:pfif>
