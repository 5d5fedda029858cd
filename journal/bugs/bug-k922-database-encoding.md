# K922: one foreign character stopped the mirror or the relay in a database that is not UTF8

**Found by.** A model-made test of the rewritten programs, with WIN1252 and SQL_ASCII.

**Cause.** PostgreSQL cannot convert such a text, and fails the whole statement. Nothing required an encoding.

**Fix.** `schema.sql` refuses another encoding, and creates nothing. The programs still run on an existing such database, where they log that error: refusing to start would also stop those whose texts fit.

**Test.** `test_the_schema_refuses_a_database_that_cannot_hold_every_text`.

**Cost.** None.
