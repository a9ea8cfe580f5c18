-- Every track of the labels that --label has named, listed or not. LabelDays fills these tables.

CREATE TABLE labels (label text PRIMARY KEY);

-- The days that have ended. One is `filled` once the cluster has been asked for all of its rows.
CREATE TABLE label_days (first_minute timestamptz PRIMARY KEY, last_minute timestamptz NOT NULL, filled boolean NOT NULL DEFAULT false);

-- The values, such as regions, that the rest of the key has had in a listed row. Others are not public. `whole` is always true.
CREATE TABLE label_values (whole boolean NOT NULL DEFAULT true{{other_columns}});

CREATE TABLE label_rows (LIKE latest_rows);
CREATE INDEX ON label_rows ({{item}}, first_minute);
CREATE INDEX ON label_rows (first_minute);

-- Every key that a day has listed. A label learns only of the regions in which one of its own tracks was listed.
CREATE TABLE listed_keys ({{key_columns}});
CREATE INDEX ON listed_keys ({{item}});

-- As in tables.sql.
ALTER TABLE labels ENABLE ROW LEVEL SECURITY;
ALTER TABLE label_days ENABLE ROW LEVEL SECURITY;
ALTER TABLE label_values ENABLE ROW LEVEL SECURITY;
ALTER TABLE label_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE listed_keys ENABLE ROW LEVEL SECURITY;

INSERT INTO label_values (whole) SELECT true WHERE NOT {{has_others}};
