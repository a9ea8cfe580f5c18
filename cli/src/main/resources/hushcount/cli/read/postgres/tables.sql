-- The tables and views of every export. Layout fills in the names in double braces.

-- Its one row is the cursor. Every transaction of an exporter starts by locking it.
CREATE TABLE hushcount_export (
    layout text NOT NULL,
    -- Every minute up to this one has been dealt with, published or not.
    last_minute timestamptz,
    last_release timestamptz,
    catalogue_version text,
    -- Embargoes have ended up to this minute. It is written as in the catalogue, so a date sorts before its minutes.
    released_up_to text COLLATE "C");

-- The hours and days that have been copied. `copied_at` was the cluster's latest release then, and dates their marks of delays.
CREATE TABLE hushcount_periods (
    kind text, first_minute timestamptz, last_minute timestamptz NOT NULL, copied_at timestamptz NOT NULL,
    PRIMARY KEY (kind, first_minute));

-- Who may read. A row without a label gives every key, and a role's rows add up.
CREATE TABLE readers (reader regrole NOT NULL, label text, see_ahead boolean NOT NULL DEFAULT false);

CREATE TABLE catalogue (
    {{item}} text COLLATE "C" NOT NULL,
    title text, artist text, album text, label text, released text COLLATE "C", artist_id text, album_id text);
CREATE INDEX ON catalogue ({{item}});
CREATE INDEX ON catalogue (label);

-- A null stands for any value of its field.
CREATE TABLE incidents ({{conditions}}, first_minute timestamptz NOT NULL, last_minute timestamptz NOT NULL);

-- FigureRows writes these columns, in this order.
CREATE TABLE latest_rows (
    {{key_columns}}, first_minute timestamptz NOT NULL, last_minute timestamptz NOT NULL,
    figure bigint, low bigint, high bigint, quality text NOT NULL,
    missing_minutes integer, delayed boolean, delayed_as_of timestamptz, listeners boolean, unmeasured boolean,
    count bigint, stddev float8, part_roundings integer, part_estimate bigint, part_variance float8, part_bias_down float8,
    part_upper_variance float8, part_upper_bias float8, part_early float8, part_early_variance float8, part_late float8,
    part_untimed float8, part_weight float8, part_refused_weight float8,
    part_unbounded boolean, part_guess boolean, part_withholds_guess boolean);
CREATE TABLE hourly_rows (LIKE latest_rows);
CREATE TABLE daily_rows (LIKE latest_rows);
CREATE INDEX ON latest_rows ({{leading}});
CREATE INDEX ON hourly_rows ({{leading}}, first_minute);
CREATE INDEX ON hourly_rows (first_minute);
CREATE INDEX ON daily_rows ({{leading}}, first_minute);
CREATE INDEX ON daily_rows (first_minute);

CREATE VIEW latest WITH (security_invoker) AS
SELECT {{key}}, last_minute AS minute, {{answer}}, {{listed_parts}}
FROM latest_rows r, {{marks}} WHERE {{in_export_scope}};

CREATE VIEW hourly WITH (security_invoker) AS
SELECT {{key}}, first_minute AS hour, {{answer}},
    missing_minutes + 59 - (extract(epoch FROM last_minute - first_minute) / 60)::integer AS missing_minutes, delayed_as_of, {{listed_parts}}
FROM hourly_rows r, {{marks}} WHERE {{in_export_scope}};

CREATE VIEW daily WITH (security_invoker) AS
SELECT {{key}}, (first_minute AT TIME ZONE 'UTC')::date AS day, {{answer}},
    missing_minutes + 1439 - (extract(epoch FROM last_minute - first_minute) / 60)::integer AS missing_minutes, delayed_as_of, {{listed_parts}}
FROM daily_rows r, {{marks}} WHERE {{in_export_scope}};

-- Every role may ask, and these policies decide what it gets. A policy that reads another table is bound by that table's policy.
ALTER TABLE readers ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON readers FOR SELECT USING (pg_has_role(reader::oid, 'USAGE'));

ALTER TABLE hushcount_export ENABLE ROW LEVEL SECURITY;
CREATE POLICY readers ON hushcount_export FOR SELECT USING (EXISTS (SELECT FROM readers));

-- A label sees its own records before they are out, as its token does.
ALTER TABLE catalogue ENABLE ROW LEVEL SECURITY;
CREATE POLICY scope_and_embargo ON catalogue FOR SELECT USING (
    label IN (SELECT label FROM readers)
    OR EXISTS (SELECT FROM readers WHERE label IS NULL AND see_ahead)
    OR (EXISTS (SELECT FROM readers WHERE label IS NULL)
        AND (released IS NULL OR released <= (SELECT released_up_to FROM hushcount_export))));

ALTER TABLE incidents ENABLE ROW LEVEL SECURITY;
CREATE POLICY scope ON incidents FOR SELECT USING ({{shows_incident}});
ALTER TABLE latest_rows ENABLE ROW LEVEL SECURITY;
CREATE POLICY scope ON latest_rows FOR SELECT USING ({{shows_latest}});
ALTER TABLE hourly_rows ENABLE ROW LEVEL SECURITY;
CREATE POLICY scope ON hourly_rows FOR SELECT USING ({{shows_hourly}});
ALTER TABLE daily_rows ENABLE ROW LEVEL SECURITY;
CREATE POLICY scope ON daily_rows FOR SELECT USING ({{shows_daily}});

GRANT SELECT (last_minute, last_release, released_up_to) ON hushcount_export TO PUBLIC;
GRANT SELECT ON readers, catalogue, incidents, latest_rows, hourly_rows, daily_rows, latest, hourly, daily TO PUBLIC;
