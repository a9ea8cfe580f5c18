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

-- It has a row for each track, value and day, also where none has been fetched, so that a sum knows what it lacks. For the same
-- reason each track and day has a row of nulls, which stands for the values that were never listed.
CREATE VIEW label_grid WITH (security_invoker) AS
SELECT *
FROM (SELECT label, {{item}}, bool_and(embargoed) AS embargoed FROM catalogue_rows JOIN labels USING (label) GROUP BY 1, 2) t
CROSS JOIN (SELECT whole{{others}} FROM label_values UNION ALL SELECT true{{no_others}} WHERE {{has_others}}) v
CROSS JOIN (SELECT first_minute FROM label_days) d
LEFT JOIN label_rows USING ({{key}}, first_minute);

-- As in views.sql, readers get these rows only from functions.
CREATE FUNCTION hushcount_label_days(name) RETURNS TABLE (label text, period_start timestamptz) {{as_owner}} ROWS 20 AS $$
    SELECT label, first_minute FROM labels l, label_days
    WHERE (l.label IN (SELECT label FROM hushcount_rights($1)) OR (SELECT hushcount_unbound($1, false)))
        AND EXISTS (SELECT FROM catalogue_rows c WHERE c.label = l.label AND {{shows_record}} OFFSET 0) $$;

CREATE FUNCTION hushcount_label_day(name, text, timestamptz) RETURNS SETOF label_grid {{as_owner}} AS {{quote}}
    SELECT * FROM label_grid c
    WHERE label = $2 AND first_minute = $3 AND {{shows_record}} AND (
        (SELECT hushcount_unbound($1, false))
        OR NOT ({{has_others}} AND ROW(true{{others}}) IS NOT NULL)
        OR (whole{{others}}) IN (
            SELECT DISTINCT true{{others_of_row}} FROM listed_keys r JOIN catalogue_rows c USING ({{item}}) WHERE {{is_own}})) {{quote}};

CREATE VIEW label_daily AS
SELECT d.label, {{key}}, (period_start AT TIME ZONE 'UTC')::date AS day, {{answer}}, missing_minutes, delayed_as_of, {{whole_parts}}
FROM hushcount_label_days(current_user) d, hushcount_label_day(current_user, d.label, d.period_start) r, {{marks}};

-- One track's rows by its index, which a label's condition on the views cannot use. The track is sought among the reader's own
-- records, since the pages that a search of the whole catalogue reads would confirm a guess at a hidden id.
CREATE FUNCTION hushcount_shows(name, text) RETURNS boolean {{as_owner}} AS {{quote}}
    SELECT NOT {{hides_tracks_from_all}} AND hushcount_unbound($1, false) OR $2 = ANY (ARRAY(
        SELECT {{item}} FROM hushcount_records($1, false) UNION ALL SELECT {{item}} FROM hushcount_records($1, true))) {{quote}};

{{track_of_hourly}};
{{track_of_daily}};

GRANT SELECT ON label_daily TO PUBLIC;

INSERT INTO label_values (whole) SELECT true WHERE NOT {{has_others}};
