# O2811: the tables went into `public` although the URL named another schema

**Found by** a model tester of 6.0.0.

**How it showed.** With `currentSchema=plays,public`, before `plays` existed.

**Cause.** The export trusted `current_schema()`.

**Fix.** It takes the URL's first name.

**Cost.** Tables that went into `public` that way need `currentSchema=public`, or the export starts new ones.

**Tests.** `DatabasesTest.theTablesGoIntoTheFirstSchemaOfTheUrl`. The script and its control pass.
