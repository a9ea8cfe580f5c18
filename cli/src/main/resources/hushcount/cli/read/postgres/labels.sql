-- Every track of the labels that --label has named, listed or not. LabelDays fills these tables.

CREATE TABLE labels (label text PRIMARY KEY);

-- The days that have ended. One is `filled` once the cluster has been asked for all of its rows.
CREATE TABLE label_days (first_minute timestamptz PRIMARY KEY, last_minute timestamptz NOT NULL, filled boolean NOT NULL DEFAULT false);

-- The values, such as regions, that the rest of the key has had in a listed row. Others are not public. `whole` is always true.
CREATE TABLE label_values (whole boolean NOT NULL DEFAULT true{{other_columns}});

CREATE TABLE label_rows (LIKE latest_rows);
CREATE INDEX ON label_rows ({{item}}, first_minute);
CREATE INDEX ON label_rows (first_minute);

-- It has a row for each track, value and day, also where none has been fetched, so that a sum knows what it lacks. For the same
-- reason each track and day has a row of nulls, which stands for the values that were never listed.
CREATE VIEW label_daily WITH (security_invoker) AS
SELECT label, {{key}}, (first_minute AT TIME ZONE 'UTC')::date AS day, {{answer}}, missing_minutes, delayed_as_of, {{whole_parts}}
FROM (
    SELECT *
    FROM (SELECT DISTINCT label, {{item}} FROM catalogue JOIN labels USING (label)) t
    CROSS JOIN (SELECT whole{{others}} FROM label_values UNION ALL SELECT true{{no_others}} WHERE {{has_others}}) v
    CROSS JOIN (SELECT first_minute FROM label_days) d
    LEFT JOIN label_rows USING ({{key}}, first_minute)
) r, {{marks}};

ALTER TABLE labels ENABLE ROW LEVEL SECURITY;
CREATE POLICY scope ON labels FOR SELECT USING (EXISTS (SELECT FROM catalogue c WHERE c.label = labels.label));

ALTER TABLE label_days ENABLE ROW LEVEL SECURITY;
CREATE POLICY readers ON label_days FOR SELECT USING (EXISTS (SELECT FROM readers));

-- A label learns only of the regions in which one of its own tracks was listed.
ALTER TABLE label_values ENABLE ROW LEVEL SECURITY;
CREATE POLICY scope ON label_values FOR SELECT USING (
    EXISTS (SELECT FROM readers WHERE label IS NULL)
    OR NOT {{has_others}}
    OR (whole{{others}}) IN (
        SELECT DISTINCT true{{others_of_row}} FROM daily_rows r JOIN catalogue c USING ({{item}})
        WHERE c.label IN (SELECT label FROM readers)));

ALTER TABLE label_rows ENABLE ROW LEVEL SECURITY;
CREATE POLICY scope ON label_rows FOR SELECT USING (
    EXISTS (SELECT FROM catalogue c WHERE c.{{item}} = label_rows.{{item}})
    AND (true{{others}}) IN (SELECT whole{{others}} FROM label_values));

GRANT SELECT ON labels, label_days, label_values, label_rows, label_daily TO PUBLIC;

INSERT INTO label_values (whole) SELECT true WHERE NOT {{has_others}};
