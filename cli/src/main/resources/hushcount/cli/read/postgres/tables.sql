-- The tables of every export, which only their owner reads. Layout fills in the names in double braces.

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

-- The records that are out lie apart, so that their indexes and statistics hold nothing of the others.
CREATE TABLE catalogue_rows (
    {{item}} text COLLATE "C" NOT NULL,
    title text, artist text, album text, label text, released text COLLATE "C", artist_id text, album_id text,
    embargoed boolean NOT NULL) PARTITION BY LIST (embargoed);
CREATE TABLE catalogue_out PARTITION OF catalogue_rows FOR VALUES IN (false);
CREATE TABLE catalogue_ahead PARTITION OF catalogue_rows FOR VALUES IN (true);
CREATE INDEX ON catalogue_rows ({{item}});
CREATE INDEX ON catalogue_rows (label);

-- A null stands for any value of its field.
CREATE TABLE incident_rows ({{conditions}}, first_minute timestamptz NOT NULL, last_minute timestamptz NOT NULL);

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

-- Without a policy, a broad grant such as ON ALL TABLES gives no row of these. Their owner is not bound.
ALTER TABLE hushcount_periods ENABLE ROW LEVEL SECURITY;
ALTER TABLE readers ENABLE ROW LEVEL SECURITY;
ALTER TABLE catalogue_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE catalogue_out ENABLE ROW LEVEL SECURITY;
ALTER TABLE catalogue_ahead ENABLE ROW LEVEL SECURITY;
ALTER TABLE incident_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE latest_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE hourly_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE daily_rows ENABLE ROW LEVEL SECURITY;
