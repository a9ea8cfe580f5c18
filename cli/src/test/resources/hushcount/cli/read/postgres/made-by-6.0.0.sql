-- pg_dump of the schema that 6.0.0's export made with --label Harbour, with the guide's view last_week and one reader.
SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE SCHEMA six;
CREATE TYPE six.hushcount_figure AS (
	figure bigint,
	low bigint,
	high bigint,
	quality text,
	estimated boolean,
	days integer
);
CREATE TYPE six.hushcount_parts AS (
	key text[],
	first_minute timestamp with time zone,
	last_minute timestamp with time zone,
	whole boolean,
	incomplete boolean,
	delayed boolean,
	listeners boolean,
	unmeasured boolean,
	count bigint,
	stddev double precision,
	roundings integer,
	estimate bigint,
	variance double precision,
	bias_down double precision,
	upper_variance double precision,
	upper_bias double precision,
	early double precision,
	early_variance double precision,
	late double precision,
	untimed double precision,
	weight double precision,
	refused_weight double precision,
	unbounded boolean,
	guess boolean,
	withholds_guess boolean
);
CREATE TYPE six.hushcount_quotient AS (
	ratio double precision,
	low double precision,
	high double precision,
	delayed boolean,
	withheld text
);
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE six.daily_rows (
    track text NOT NULL COLLATE pg_catalog."C",
    region text NOT NULL COLLATE pg_catalog."C",
    first_minute timestamp with time zone NOT NULL,
    last_minute timestamp with time zone NOT NULL,
    figure bigint,
    low bigint,
    high bigint,
    quality text NOT NULL,
    missing_minutes integer,
    delayed boolean,
    delayed_as_of timestamp with time zone,
    listeners boolean,
    unmeasured boolean,
    count bigint,
    stddev double precision,
    part_roundings integer,
    part_estimate bigint,
    part_variance double precision,
    part_bias_down double precision,
    part_upper_variance double precision,
    part_upper_bias double precision,
    part_early double precision,
    part_early_variance double precision,
    part_late double precision,
    part_untimed double precision,
    part_weight double precision,
    part_refused_weight double precision,
    part_unbounded boolean,
    part_guess boolean,
    part_withholds_guess boolean
);
CREATE FUNCTION six.hushcount_daily(name, timestamp with time zone) RETURNS SETOF six.daily_rows
    LANGUAGE sql STABLE SECURITY DEFINER
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT * FROM daily_rows r WHERE first_minute = $2 AND hushcount_unbound($1, false) AND true
    UNION ALL
    SELECT * FROM daily_rows r WHERE first_minute = $2 AND NOT hushcount_unbound($1, false) AND EXISTS (SELECT FROM catalogue_rows c WHERE c."track" = r."track" AND c.label = ANY (ARRAY(SELECT label FROM hushcount_rights($1)))) $_$;
CREATE TABLE six.incident_rows (
    track text COLLATE pg_catalog."C",
    region text COLLATE pg_catalog."C",
    first_minute timestamp with time zone NOT NULL,
    last_minute timestamp with time zone NOT NULL
);
CREATE FUNCTION six.hushcount_incidents(name) RETURNS SETOF six.incident_rows
    LANGUAGE sql STABLE SECURITY DEFINER ROWS 5
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT * FROM incident_rows r WHERE (SELECT hushcount_unbound($1, false)) OR EXISTS (SELECT FROM catalogue_rows c WHERE c."track" = r."track" AND c.label = ANY (ARRAY(SELECT label FROM hushcount_rights($1)))) OR "track" IS NULL AND EXISTS (SELECT FROM hushcount_rights($1)) $_$;
CREATE FUNCTION six.hushcount_planned_unbound(boolean) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    SET search_path TO 'six', 'pg_temp'
    AS $_$
    SELECT hushcount_unbound(current_user, $1) $_$;
CREATE FUNCTION six.hushcount_starts(name, text) RETURNS SETOF timestamp with time zone
    LANGUAGE sql STABLE SECURITY DEFINER ROWS 20
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT first_minute FROM hushcount_periods WHERE lower(kind COLLATE "C") = $2 AND EXISTS (SELECT FROM hushcount_rights($1))
    UNION ALL SELECT NULL WHERE $2 = 'latest' $_$;
CREATE FUNCTION six.hushcount_unbound(name, boolean) RETURNS boolean
    LANGUAGE sql STABLE SECURITY DEFINER
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT EXISTS (SELECT FROM hushcount_rights($1) WHERE label IS NULL AND (see_ahead OR NOT $2)) $_$;
CREATE VIEW six.incidents AS
 SELECT hushcount_incidents.track,
    hushcount_incidents.region,
    hushcount_incidents.first_minute,
    hushcount_incidents.last_minute
   FROM six.hushcount_incidents(CURRENT_USER) hushcount_incidents(track, region, first_minute, last_minute);
CREATE VIEW six.daily AS
 SELECT r.track,
    r.region,
    ((r.period_start AT TIME ZONE 'UTC'::text))::date AS day,
    r.figure,
        CASE
            WHEN (m.incomplete AND (r.low < 0)) THEN (0)::bigint
            ELSE r.low
        END AS low,
        CASE
            WHEN (NOT m.incomplete) THEN r.high
            ELSE NULL::bigint
        END AS high,
        CASE
            WHEN (r.figure IS NULL) THEN 'unknown'::text
            WHEN m.incomplete THEN 'incomplete'::text
            ELSE r.quality
        END AS quality,
    ((r.missing_minutes + 1439) - ((EXTRACT(epoch FROM (r.last_minute - r.first_minute)) / (60)::numeric))::integer) AS missing_minutes,
    r.delayed_as_of,
    ROW(ARRAY[r.track, r.region], r.first_minute, r.last_minute, false, m.incomplete, r.delayed, r.listeners, r.unmeasured, r.count, r.stddev, r.part_roundings, r.part_estimate, r.part_variance, r.part_bias_down, r.part_upper_variance, r.part_upper_bias, r.part_early, r.part_early_variance, r.part_late, r.part_untimed, r.part_weight, r.part_refused_weight, r.part_unbounded, r.part_guess, r.part_withholds_guess)::six.hushcount_parts AS parts
   FROM ( SELECT 'table'::text AS read_via,
            daily_rows.first_minute AS period_start,
            daily_rows.track,
            daily_rows.region,
            daily_rows.first_minute,
            daily_rows.last_minute,
            daily_rows.figure,
            daily_rows.low,
            daily_rows.high,
            daily_rows.quality,
            daily_rows.missing_minutes,
            daily_rows.delayed,
            daily_rows.delayed_as_of,
            daily_rows.listeners,
            daily_rows.unmeasured,
            daily_rows.count,
            daily_rows.stddev,
            daily_rows.part_roundings,
            daily_rows.part_estimate,
            daily_rows.part_variance,
            daily_rows.part_bias_down,
            daily_rows.part_upper_variance,
            daily_rows.part_upper_bias,
            daily_rows.part_early,
            daily_rows.part_early_variance,
            daily_rows.part_late,
            daily_rows.part_untimed,
            daily_rows.part_weight,
            daily_rows.part_refused_weight,
            daily_rows.part_unbounded,
            daily_rows.part_guess,
            daily_rows.part_withholds_guess
           FROM six.daily_rows
        UNION ALL
         SELECT 'function'::text,
            p.start,
            r_1.track,
            r_1.region,
            r_1.first_minute,
            r_1.last_minute,
            r_1.figure,
            r_1.low,
            r_1.high,
            r_1.quality,
            r_1.missing_minutes,
            r_1.delayed,
            r_1.delayed_as_of,
            r_1.listeners,
            r_1.unmeasured,
            r_1.count,
            r_1.stddev,
            r_1.part_roundings,
            r_1.part_estimate,
            r_1.part_variance,
            r_1.part_bias_down,
            r_1.part_upper_variance,
            r_1.part_upper_bias,
            r_1.part_early,
            r_1.part_early_variance,
            r_1.part_late,
            r_1.part_untimed,
            r_1.part_weight,
            r_1.part_refused_weight,
            r_1.part_unbounded,
            r_1.part_guess,
            r_1.part_withholds_guess
           FROM six.hushcount_starts(CURRENT_USER, 'daily'::text) p(start),
            LATERAL six.hushcount_daily(CURRENT_USER, p.start) r_1(track, region, first_minute, last_minute, figure, low, high, quality, missing_minutes, delayed, delayed_as_of, listeners, unmeasured, count, stddev, part_roundings, part_estimate, part_variance, part_bias_down, part_upper_variance, part_upper_bias, part_early, part_early_variance, part_late, part_untimed, part_weight, part_refused_weight, part_unbounded, part_guess, part_withholds_guess)) r,
    LATERAL ( SELECT (EXISTS ( SELECT
                   FROM six.incidents i
                  WHERE ((i.first_minute <= r.last_minute) AND (r.first_minute <= i.last_minute) AND COALESCE((i.track = r.track), true) AND COALESCE((i.region = r.region), true)))) AS incomplete
         OFFSET 0) m
  WHERE ((r.read_via = 'table'::text) = ((NOT false) AND six.hushcount_planned_unbound(false) AND ( SELECT six.hushcount_unbound(CURRENT_USER, false) AS hushcount_unbound)));
CREATE FUNCTION six.daily_of(text) RETURNS SETOF six.daily
    LANGUAGE sql STABLE
    SET search_path TO 'six', 'pg_temp'
    AS $_$
    SELECT "track", "region", (period_start AT TIME ZONE 'UTC')::date AS day, figure,
CASE WHEN incomplete AND low < 0 THEN 0 ELSE low END AS low,
CASE WHEN NOT incomplete THEN high END AS high,
CASE WHEN figure IS NULL THEN 'unknown' WHEN incomplete THEN 'incomplete' ELSE quality END AS quality,
missing_minutes + 1439 - (extract(epoch FROM last_minute - first_minute) / 60)::integer AS missing_minutes,
delayed_as_of, ROW(ARRAY["track", "region"], first_minute, last_minute, false, incomplete, delayed, listeners, unmeasured, count, stddev,
    part_roundings, part_estimate, part_variance, part_bias_down, part_upper_variance, part_upper_bias, part_early,
    part_early_variance, part_late, part_untimed, part_weight, part_refused_weight, part_unbounded, part_guess,
    part_withholds_guess)::hushcount_parts AS parts
    FROM (SELECT first_minute AS period_start, * FROM hushcount_daily_of(current_user, $1)) r, LATERAL (SELECT EXISTS (SELECT FROM incidents i
    WHERE i.first_minute <= r.last_minute AND r.first_minute <= i.last_minute AND coalesce(i."track" = r."track", true) AND coalesce(i."region" = r."region", true)) AS incomplete OFFSET 0) m $_$;
CREATE TABLE six.hourly_rows (
    track text NOT NULL COLLATE pg_catalog."C",
    region text NOT NULL COLLATE pg_catalog."C",
    first_minute timestamp with time zone NOT NULL,
    last_minute timestamp with time zone NOT NULL,
    figure bigint,
    low bigint,
    high bigint,
    quality text NOT NULL,
    missing_minutes integer,
    delayed boolean,
    delayed_as_of timestamp with time zone,
    listeners boolean,
    unmeasured boolean,
    count bigint,
    stddev double precision,
    part_roundings integer,
    part_estimate bigint,
    part_variance double precision,
    part_bias_down double precision,
    part_upper_variance double precision,
    part_upper_bias double precision,
    part_early double precision,
    part_early_variance double precision,
    part_late double precision,
    part_untimed double precision,
    part_weight double precision,
    part_refused_weight double precision,
    part_unbounded boolean,
    part_guess boolean,
    part_withholds_guess boolean
);
CREATE FUNCTION six.hushcount_hourly(name, timestamp with time zone) RETURNS SETOF six.hourly_rows
    LANGUAGE sql STABLE SECURITY DEFINER
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT * FROM hourly_rows r WHERE first_minute = $2 AND hushcount_unbound($1, false) AND true
    UNION ALL
    SELECT * FROM hourly_rows r WHERE first_minute = $2 AND NOT hushcount_unbound($1, false) AND EXISTS (SELECT FROM catalogue_rows c WHERE c."track" = r."track" AND c.label = ANY (ARRAY(SELECT label FROM hushcount_rights($1)))) $_$;
CREATE VIEW six.hourly AS
 SELECT r.track,
    r.region,
    r.period_start AS hour,
    r.figure,
        CASE
            WHEN (m.incomplete AND (r.low < 0)) THEN (0)::bigint
            ELSE r.low
        END AS low,
        CASE
            WHEN (NOT m.incomplete) THEN r.high
            ELSE NULL::bigint
        END AS high,
        CASE
            WHEN (r.figure IS NULL) THEN 'unknown'::text
            WHEN m.incomplete THEN 'incomplete'::text
            ELSE r.quality
        END AS quality,
    ((r.missing_minutes + 59) - ((EXTRACT(epoch FROM (r.last_minute - r.first_minute)) / (60)::numeric))::integer) AS missing_minutes,
    r.delayed_as_of,
    ROW(ARRAY[r.track, r.region], r.first_minute, r.last_minute, false, m.incomplete, r.delayed, r.listeners, r.unmeasured, r.count, r.stddev, r.part_roundings, r.part_estimate, r.part_variance, r.part_bias_down, r.part_upper_variance, r.part_upper_bias, r.part_early, r.part_early_variance, r.part_late, r.part_untimed, r.part_weight, r.part_refused_weight, r.part_unbounded, r.part_guess, r.part_withholds_guess)::six.hushcount_parts AS parts
   FROM ( SELECT 'table'::text AS read_via,
            hourly_rows.first_minute AS period_start,
            hourly_rows.track,
            hourly_rows.region,
            hourly_rows.first_minute,
            hourly_rows.last_minute,
            hourly_rows.figure,
            hourly_rows.low,
            hourly_rows.high,
            hourly_rows.quality,
            hourly_rows.missing_minutes,
            hourly_rows.delayed,
            hourly_rows.delayed_as_of,
            hourly_rows.listeners,
            hourly_rows.unmeasured,
            hourly_rows.count,
            hourly_rows.stddev,
            hourly_rows.part_roundings,
            hourly_rows.part_estimate,
            hourly_rows.part_variance,
            hourly_rows.part_bias_down,
            hourly_rows.part_upper_variance,
            hourly_rows.part_upper_bias,
            hourly_rows.part_early,
            hourly_rows.part_early_variance,
            hourly_rows.part_late,
            hourly_rows.part_untimed,
            hourly_rows.part_weight,
            hourly_rows.part_refused_weight,
            hourly_rows.part_unbounded,
            hourly_rows.part_guess,
            hourly_rows.part_withholds_guess
           FROM six.hourly_rows
        UNION ALL
         SELECT 'function'::text,
            p.start,
            r_1.track,
            r_1.region,
            r_1.first_minute,
            r_1.last_minute,
            r_1.figure,
            r_1.low,
            r_1.high,
            r_1.quality,
            r_1.missing_minutes,
            r_1.delayed,
            r_1.delayed_as_of,
            r_1.listeners,
            r_1.unmeasured,
            r_1.count,
            r_1.stddev,
            r_1.part_roundings,
            r_1.part_estimate,
            r_1.part_variance,
            r_1.part_bias_down,
            r_1.part_upper_variance,
            r_1.part_upper_bias,
            r_1.part_early,
            r_1.part_early_variance,
            r_1.part_late,
            r_1.part_untimed,
            r_1.part_weight,
            r_1.part_refused_weight,
            r_1.part_unbounded,
            r_1.part_guess,
            r_1.part_withholds_guess
           FROM six.hushcount_starts(CURRENT_USER, 'hourly'::text) p(start),
            LATERAL six.hushcount_hourly(CURRENT_USER, p.start) r_1(track, region, first_minute, last_minute, figure, low, high, quality, missing_minutes, delayed, delayed_as_of, listeners, unmeasured, count, stddev, part_roundings, part_estimate, part_variance, part_bias_down, part_upper_variance, part_upper_bias, part_early, part_early_variance, part_late, part_untimed, part_weight, part_refused_weight, part_unbounded, part_guess, part_withholds_guess)) r,
    LATERAL ( SELECT (EXISTS ( SELECT
                   FROM six.incidents i
                  WHERE ((i.first_minute <= r.last_minute) AND (r.first_minute <= i.last_minute) AND COALESCE((i.track = r.track), true) AND COALESCE((i.region = r.region), true)))) AS incomplete
         OFFSET 0) m
  WHERE ((r.read_via = 'table'::text) = ((NOT false) AND six.hushcount_planned_unbound(false) AND ( SELECT six.hushcount_unbound(CURRENT_USER, false) AS hushcount_unbound)));
CREATE FUNCTION six.hourly_of(text) RETURNS SETOF six.hourly
    LANGUAGE sql STABLE
    SET search_path TO 'six', 'pg_temp'
    AS $_$
    SELECT "track", "region", period_start AS hour, figure,
CASE WHEN incomplete AND low < 0 THEN 0 ELSE low END AS low,
CASE WHEN NOT incomplete THEN high END AS high,
CASE WHEN figure IS NULL THEN 'unknown' WHEN incomplete THEN 'incomplete' ELSE quality END AS quality,
missing_minutes + 59 - (extract(epoch FROM last_minute - first_minute) / 60)::integer AS missing_minutes,
delayed_as_of, ROW(ARRAY["track", "region"], first_minute, last_minute, false, incomplete, delayed, listeners, unmeasured, count, stddev,
    part_roundings, part_estimate, part_variance, part_bias_down, part_upper_variance, part_upper_bias, part_early,
    part_early_variance, part_late, part_untimed, part_weight, part_refused_weight, part_unbounded, part_guess,
    part_withholds_guess)::hushcount_parts AS parts
    FROM (SELECT first_minute AS period_start, * FROM hushcount_hourly_of(current_user, $1)) r, LATERAL (SELECT EXISTS (SELECT FROM incidents i
    WHERE i.first_minute <= r.last_minute AND r.first_minute <= i.last_minute AND coalesce(i."track" = r."track", true) AND coalesce(i."region" = r."region", true)) AS incomplete OFFSET 0) m $_$;
CREATE FUNCTION six.hushcount_add_up(all_parts six.hushcount_parts[]) RETURNS six.hushcount_figure
    LANGUAGE plpgsql STABLE PARALLEL SAFE
    AS $$
DECLARE
    z CONSTANT float8 := 1.959963984540054;
    t record;
    reach float8;
    added_back float8;
    down float8;
    noise float8;
    size float8;
    figure bigint;
    low bigint;
    high bigint;
    saturated boolean;
    estimated boolean := false;
    open_ended boolean;
BEGIN
    SELECT count(*) AS rows, count(p.count) AS counts, count(p.estimate) AS estimates,
           count(DISTINCT floor(extract(epoch FROM p.first_minute) / 86400)) AS days,
           count(DISTINCT (p.first_minute, p.last_minute)) FILTER (WHERE p.count IS NOT NULL) AS periods,
           count(DISTINCT floor(extract(epoch FROM p.first_minute) / 86400)) FILTER (WHERE p.count IS NOT NULL) AS counted_days,
           bool_and(p.whole) AS whole, bool_or(p.incomplete) AS incomplete, bool_or(p.delayed) AS delayed,
           bool_and(p.listeners) AS listeners, bool_or(p.listeners) AS some_listeners, bool_or(p.unmeasured) AS unmeasured,
           sum(p.count) AS count, sum(p.stddev * p.stddev) AS count_variance, sum(p.roundings) AS roundings,
           sum(p.estimate) AS value, sum(p.variance) AS variance, abs(sum(p.bias_down)) AS bias_down,
           sum(p.upper_variance) AS upper_variance, abs(sum(p.upper_bias)) AS upper_bias,
           sum(p.early) AS early, sum(p.early_variance) AS early_variance, greatest(0, sum(p.late)) AS late, sum(p.untimed) AS untimed,
           coalesce(sum(p.refused_weight) / nullif(sum(p.weight), 0), 0) AS refused_share,
           bool_or(p.unbounded) AS unbounded, bool_or(p.guess) AS guess, bool_or(p.withholds_guess) AS withholds_guess
    INTO t
    -- A join repeats a track for each of its artists, but its events count once.
    FROM (SELECT DISTINCT * FROM unnest(all_parts) WHERE first_minute IS NOT NULL) p;
    IF t.periods > t.counted_days THEN
        RAISE EXCEPTION 'periods of one UTC day share noise, so they cannot be added up'
            USING HINT = 'Group by hour, or read daily or latest.';
    END IF;
    IF t.counts = 0 THEN
        RETURN ROW(NULL::bigint, NULL::bigint, NULL::bigint, 'unknown'::text, false, t.days::integer);
    END IF;
    reach := ceil(z * sqrt(t.count_variance
        + CASE WHEN t.roundings < 2 THEN 0 ELSE least(t.roundings::float8 / 12, t.count_variance) END) - 0.5);
    figure := t.count;
    low := t.count - reach::bigint;
    high := t.count + reach::bigint;
    saturated := NOT t.listeners AND (t.unmeasured OR t.some_listeners OR t.estimates BETWEEN 1 AND t.counts - 1);
    IF NOT t.listeners AND NOT saturated AND t.estimates > 0 THEN
        -- How much lower the truth may be because the share of refused events, or the hours of play, are misjudged.
        added_back := t.refused_share * abs(t.value);
        down := greatest(t.bias_down, t.early);
        IF down < added_back THEN
            down := least(added_back, greatest(down,
                t.early + least(1, greatest(0, 6 * down / added_back - 2)) * z * sqrt(t.early_variance)));
        END IF;
        noise := z * sqrt(t.variance);
        down := least(down, t.bias_down + greatest(0, t.untimed - noise));
        size := greatest(1, abs(t.value));
        saturated := t.unbounded OR (t.guess AND (abs(down) > size / 2 OR t.upper_bias > 2 * size
            OR (size < 4 * sqrt(t.variance) AND t.upper_variance > 9 * t.variance)));
        IF NOT saturated THEN
            estimated := true;
            figure := t.value;
            low := figure - floor(0.5 + sqrt(noise ^ 2 + down ^ 2 + CASE WHEN t.withholds_guess AND added_back <> 0
                THEN 2 * least(1, down / added_back) ^ 2 * down * noise ELSE 0 END))::bigint;
            noise := z * sqrt(t.upper_variance);
            high := figure + floor(0.5 + sqrt(noise ^ 2 + greatest(t.upper_bias, t.late) ^ 2 + CASE WHEN t.late > 0 AND noise > 0
                THEN 2 * least(1, (t.late / noise) ^ 2) * t.late * noise ELSE 0 END))::bigint;
        END IF;
    END IF;
    open_ended := t.incomplete OR saturated OR NOT t.whole OR t.counts < t.rows;
    RETURN ROW(
        figure,
        CASE WHEN open_ended THEN greatest(0, low) ELSE low END,
        CASE WHEN NOT open_ended THEN high END,
        CASE
            WHEN t.incomplete THEN 'incomplete'
            WHEN t.delayed THEN 'delayed'
            WHEN low <= 0 THEN 'noise'
            WHEN open_ended THEN 'at least'
            WHEN greatest(high - figure, figure - low)::float8 / figure <= 0.1 THEN 'good'
            WHEN greatest(high - figure, figure - low)::float8 / figure <= 0.3 THEN 'fair'
            ELSE 'rough'
        END,
        estimated AND NOT open_ended,
        t.days::integer);
END $$;
CREATE FUNCTION six.hushcount_daily_of(name, text) RETURNS SETOF six.daily_rows
    LANGUAGE sql STABLE SECURITY DEFINER
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT * FROM daily_rows WHERE "track" = $2 AND (SELECT hushcount_shows($1, $2)) $_$;
CREATE FUNCTION six.hushcount_hourly_of(name, text) RETURNS SETOF six.hourly_rows
    LANGUAGE sql STABLE SECURITY DEFINER
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT * FROM hourly_rows WHERE "track" = $2 AND (SELECT hushcount_shows($1, $2)) $_$;
CREATE TABLE six.catalogue_rows (
    track text NOT NULL COLLATE pg_catalog."C",
    title text,
    artist text,
    album text,
    label text,
    released text COLLATE pg_catalog."C",
    artist_id text,
    album_id text,
    embargoed boolean NOT NULL
)
PARTITION BY LIST (embargoed);
CREATE TABLE six.label_days (
    first_minute timestamp with time zone NOT NULL,
    last_minute timestamp with time zone NOT NULL,
    filled boolean DEFAULT false NOT NULL
);
CREATE TABLE six.label_rows (
    track text NOT NULL COLLATE pg_catalog."C",
    region text NOT NULL COLLATE pg_catalog."C",
    first_minute timestamp with time zone NOT NULL,
    last_minute timestamp with time zone NOT NULL,
    figure bigint,
    low bigint,
    high bigint,
    quality text NOT NULL,
    missing_minutes integer,
    delayed boolean,
    delayed_as_of timestamp with time zone,
    listeners boolean,
    unmeasured boolean,
    count bigint,
    stddev double precision,
    part_roundings integer,
    part_estimate bigint,
    part_variance double precision,
    part_bias_down double precision,
    part_upper_variance double precision,
    part_upper_bias double precision,
    part_early double precision,
    part_early_variance double precision,
    part_late double precision,
    part_untimed double precision,
    part_weight double precision,
    part_refused_weight double precision,
    part_unbounded boolean,
    part_guess boolean,
    part_withholds_guess boolean
);
CREATE TABLE six.label_values (
    whole boolean DEFAULT true NOT NULL,
    region text NOT NULL COLLATE pg_catalog."C"
);
CREATE TABLE six.labels (
    label text NOT NULL
);
CREATE VIEW six.label_grid WITH (security_invoker='true') AS
 SELECT t.track,
    v.region,
    d.first_minute,
    t.label,
    t.embargoed,
    v.whole,
    label_rows.last_minute,
    label_rows.figure,
    label_rows.low,
    label_rows.high,
    label_rows.quality,
    label_rows.missing_minutes,
    label_rows.delayed,
    label_rows.delayed_as_of,
    label_rows.listeners,
    label_rows.unmeasured,
    label_rows.count,
    label_rows.stddev,
    label_rows.part_roundings,
    label_rows.part_estimate,
    label_rows.part_variance,
    label_rows.part_bias_down,
    label_rows.part_upper_variance,
    label_rows.part_upper_bias,
    label_rows.part_early,
    label_rows.part_early_variance,
    label_rows.part_late,
    label_rows.part_untimed,
    label_rows.part_weight,
    label_rows.part_refused_weight,
    label_rows.part_unbounded,
    label_rows.part_guess,
    label_rows.part_withholds_guess
   FROM (((( SELECT catalogue_rows.label,
            catalogue_rows.track,
            bool_and(catalogue_rows.embargoed) AS embargoed
           FROM (six.catalogue_rows
             JOIN six.labels USING (label))
          GROUP BY catalogue_rows.label, catalogue_rows.track) t
     CROSS JOIN ( SELECT label_values.whole,
            label_values.region
           FROM six.label_values
        UNION ALL
         SELECT true,
            NULL::text
          WHERE true) v)
     CROSS JOIN ( SELECT label_days.first_minute
           FROM six.label_days) d)
     LEFT JOIN six.label_rows USING (track, region, first_minute));
CREATE FUNCTION six.hushcount_label_day(name, text, timestamp with time zone) RETURNS SETOF six.label_grid
    LANGUAGE sql STABLE SECURITY DEFINER
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT * FROM label_grid c
    WHERE label = $2 AND first_minute = $3 AND (c.label = ANY (ARRAY(SELECT label FROM hushcount_rights($1))) OR (SELECT hushcount_unbound($1, true)) OR NOT c.embargoed AND (SELECT hushcount_unbound($1, false))) AND (
        (SELECT hushcount_unbound($1, false))
        OR NOT (true AND ROW(true, "region") IS NOT NULL)
        OR (whole, "region") IN (
            SELECT DISTINCT true, r."region" FROM listed_keys r JOIN catalogue_rows c USING ("track") WHERE c.label = ANY (ARRAY(SELECT label FROM hushcount_rights($1))))) $_$;
CREATE FUNCTION six.hushcount_label_days(name) RETURNS TABLE(label text, period_start timestamp with time zone)
    LANGUAGE sql STABLE SECURITY DEFINER ROWS 20
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT label, first_minute FROM labels l, label_days
    WHERE (l.label IN (SELECT label FROM hushcount_rights($1)) OR (SELECT hushcount_unbound($1, false)))
        AND EXISTS (SELECT FROM catalogue_rows c WHERE c.label = l.label AND (c.label = ANY (ARRAY(SELECT label FROM hushcount_rights($1))) OR (SELECT hushcount_unbound($1, true)) OR NOT c.embargoed AND (SELECT hushcount_unbound($1, false))) OFFSET 0) $_$;
CREATE TABLE six.latest_rows (
    track text NOT NULL COLLATE pg_catalog."C",
    region text NOT NULL COLLATE pg_catalog."C",
    first_minute timestamp with time zone NOT NULL,
    last_minute timestamp with time zone NOT NULL,
    figure bigint,
    low bigint,
    high bigint,
    quality text NOT NULL,
    missing_minutes integer,
    delayed boolean,
    delayed_as_of timestamp with time zone,
    listeners boolean,
    unmeasured boolean,
    count bigint,
    stddev double precision,
    part_roundings integer,
    part_estimate bigint,
    part_variance double precision,
    part_bias_down double precision,
    part_upper_variance double precision,
    part_upper_bias double precision,
    part_early double precision,
    part_early_variance double precision,
    part_late double precision,
    part_untimed double precision,
    part_weight double precision,
    part_refused_weight double precision,
    part_unbounded boolean,
    part_guess boolean,
    part_withholds_guess boolean
);
CREATE FUNCTION six.hushcount_latest(name, timestamp with time zone) RETURNS SETOF six.latest_rows
    LANGUAGE sql STABLE SECURITY DEFINER
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT * FROM latest_rows r WHERE true AND hushcount_unbound($1, false) AND true
    UNION ALL
    SELECT * FROM latest_rows r WHERE true AND NOT hushcount_unbound($1, false) AND EXISTS (SELECT FROM catalogue_rows c WHERE c."track" = r."track" AND c.label = ANY (ARRAY(SELECT label FROM hushcount_rights($1)))) $_$;
CREATE FUNCTION six.hushcount_ratio(numerator six.hushcount_figure, denominator six.hushcount_figure) RETURNS six.hushcount_quotient
    LANGUAGE sql IMMUTABLE PARALLEL SAFE
    RETURN CASE WHEN (((numerator).estimated AND (denominator).estimated) IS NOT TRUE) THEN ROW(NULL::double precision, NULL::double precision, NULL::double precision, NULL::boolean, 'A figure lacks keys or events, counts listeners, or has no estimate.'::text)::six.hushcount_quotient WHEN ((denominator).low <= 0) THEN ROW(NULL::double precision, NULL::double precision, NULL::double precision, NULL::boolean, 'The denominator cannot be told from zero.'::text)::six.hushcount_quotient ELSE ROW(((GREATEST((0)::bigint, (numerator).figure))::double precision / ((denominator).figure)::double precision), ((GREATEST((0)::bigint, (numerator).low))::double precision / ((denominator).high)::double precision), ((GREATEST((0)::bigint, (numerator).high))::double precision / ((denominator).low)::double precision), ('delayed'::text = ANY (ARRAY[(numerator).quality, (denominator).quality])), NULL::text)::six.hushcount_quotient END;
CREATE FUNCTION six.hushcount_records(name, boolean) RETURNS SETOF six.catalogue_rows
    LANGUAGE sql STABLE SECURITY DEFINER
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT * FROM catalogue_rows WHERE embargoed = $2 AND hushcount_unbound($1, $2)
    UNION ALL
    SELECT * FROM catalogue_rows c WHERE embargoed = $2 AND NOT hushcount_unbound($1, $2) AND c.label = ANY (ARRAY(SELECT label FROM hushcount_rights($1))) $_$;
CREATE FUNCTION six.hushcount_rights(name) RETURNS TABLE(label text, see_ahead boolean)
    LANGUAGE sql STABLE SECURITY DEFINER ROWS 1
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT label, see_ahead
    FROM (SELECT reader::oid, label, see_ahead FROM readers UNION ALL SELECT quote_ident(current_user)::regrole, NULL, true) r
    WHERE pg_has_role($1, reader, 'USAGE') AND pg_has_role(session_user, $1,
        CASE WHEN current_setting('server_version_num')::integer < 160000 THEN 'MEMBER' ELSE 'SET' END) $_$;
CREATE FUNCTION six.hushcount_shows(name, text) RETURNS boolean
    LANGUAGE sql STABLE SECURITY DEFINER
    SET search_path TO 'six', 'pg_temp'
    SET debug_print_plan TO 'off'
    SET jit TO 'off'
    AS $_$
    SELECT NOT false AND hushcount_unbound($1, false) OR $2 = ANY (ARRAY(
        SELECT "track" FROM hushcount_records($1, false) UNION ALL SELECT "track" FROM hushcount_records($1, true))) $_$;
CREATE AGGREGATE six.hushcount_sum(six.hushcount_parts) (
    SFUNC = array_append,
    STYPE = six.hushcount_parts[],
    INITCOND = '{}',
    FINALFUNC = six.hushcount_add_up,
    PARALLEL = safe
);
CREATE TABLE six.catalogue_out (
    track text NOT NULL COLLATE pg_catalog."C",
    title text,
    artist text,
    album text,
    label text,
    released text COLLATE pg_catalog."C",
    artist_id text,
    album_id text,
    embargoed boolean NOT NULL
);
CREATE VIEW six.catalogue AS
 SELECT c.track,
    c.title,
    c.artist,
    c.album,
    c.label,
    c.released,
    c.artist_id,
    c.album_id
   FROM ( SELECT 'out'::text AS read_via,
            catalogue_out.track,
            catalogue_out.title,
            catalogue_out.artist,
            catalogue_out.album,
            catalogue_out.label,
            catalogue_out.released,
            catalogue_out.artist_id,
            catalogue_out.album_id,
            catalogue_out.embargoed
           FROM six.catalogue_out
        UNION ALL
         SELECT 'own'::text,
            hushcount_records.track,
            hushcount_records.title,
            hushcount_records.artist,
            hushcount_records.album,
            hushcount_records.label,
            hushcount_records.released,
            hushcount_records.artist_id,
            hushcount_records.album_id,
            hushcount_records.embargoed
           FROM six.hushcount_records(CURRENT_USER, false) hushcount_records(track, title, artist, album, label, released, artist_id, album_id, embargoed)
        UNION ALL
         SELECT 'ahead'::text,
            hushcount_records.track,
            hushcount_records.title,
            hushcount_records.artist,
            hushcount_records.album,
            hushcount_records.label,
            hushcount_records.released,
            hushcount_records.artist_id,
            hushcount_records.album_id,
            hushcount_records.embargoed
           FROM six.hushcount_records(CURRENT_USER, true) hushcount_records(track, title, artist, album, label, released, artist_id, album_id, embargoed)) c
  WHERE
        CASE c.read_via
            WHEN 'ahead'::text THEN true
            ELSE ((c.read_via = 'out'::text) = (six.hushcount_planned_unbound(false) AND ( SELECT six.hushcount_unbound(CURRENT_USER, false) AS hushcount_unbound)))
        END;
CREATE TABLE six.catalogue_ahead (
    track text NOT NULL COLLATE pg_catalog."C",
    title text,
    artist text,
    album text,
    label text,
    released text COLLATE pg_catalog."C",
    artist_id text,
    album_id text,
    embargoed boolean NOT NULL
);
CREATE TABLE six.hushcount_export (
    layout text NOT NULL,
    last_minute timestamp with time zone,
    last_release timestamp with time zone,
    catalogue_version text,
    released_up_to text COLLATE pg_catalog."C"
);
CREATE TABLE six.hushcount_periods (
    kind text NOT NULL,
    first_minute timestamp with time zone NOT NULL,
    last_minute timestamp with time zone NOT NULL,
    copied_at timestamp with time zone NOT NULL
);
CREATE VIEW six.label_daily AS
 SELECT d.label,
    r.track,
    r.region,
    ((d.period_start AT TIME ZONE 'UTC'::text))::date AS day,
    r.figure,
        CASE
            WHEN (m.incomplete AND (r.low < 0)) THEN (0)::bigint
            ELSE r.low
        END AS low,
        CASE
            WHEN (NOT m.incomplete) THEN r.high
            ELSE NULL::bigint
        END AS high,
        CASE
            WHEN (r.figure IS NULL) THEN 'unknown'::text
            WHEN m.incomplete THEN 'incomplete'::text
            ELSE r.quality
        END AS quality,
    r.missing_minutes,
    r.delayed_as_of,
    ROW(ARRAY[r.track, r.region], r.first_minute, r.last_minute, true, m.incomplete, r.delayed, r.listeners, r.unmeasured, r.count, r.stddev, r.part_roundings, r.part_estimate, r.part_variance, r.part_bias_down, r.part_upper_variance, r.part_upper_bias, r.part_early, r.part_early_variance, r.part_late, r.part_untimed, r.part_weight, r.part_refused_weight, r.part_unbounded, r.part_guess, r.part_withholds_guess)::six.hushcount_parts AS parts
   FROM six.hushcount_label_days(CURRENT_USER) d(label, period_start),
    LATERAL six.hushcount_label_day(CURRENT_USER, d.label, d.period_start) r(track, region, first_minute, label, embargoed, whole, last_minute, figure, low, high, quality, missing_minutes, delayed, delayed_as_of, listeners, unmeasured, count, stddev, part_roundings, part_estimate, part_variance, part_bias_down, part_upper_variance, part_upper_bias, part_early, part_early_variance, part_late, part_untimed, part_weight, part_refused_weight, part_unbounded, part_guess, part_withholds_guess),
    LATERAL ( SELECT (EXISTS ( SELECT
                   FROM six.incidents i
                  WHERE ((i.first_minute <= r.last_minute) AND (r.first_minute <= i.last_minute) AND COALESCE((i.track = r.track), true) AND COALESCE((i.region = r.region), true)))) AS incomplete
         OFFSET 0) m;
CREATE VIEW six.last_week AS
 SELECT regions.label,
    regions.region,
    (regions.week).figure AS figure,
    (regions.week).low AS low,
    (regions.week).high AS high,
    (regions.week).quality AS quality,
    (regions.week).estimated AS estimated,
    (regions.week).days AS days
   FROM ( SELECT label_daily.label,
            label_daily.region,
            six.hushcount_sum(label_daily.parts) AS week
           FROM six.label_daily,
            ( SELECT (date_trunc('week'::text, ((hushcount_export.last_release AT TIME ZONE 'UTC'::text) + '00:01:00'::interval)))::date AS monday
                   FROM six.hushcount_export) this_week
          WHERE ((label_daily.day >= (this_week.monday - 7)) AND (label_daily.day < this_week.monday))
          GROUP BY label_daily.label, label_daily.region) regions;
CREATE VIEW six.latest AS
 SELECT r.track,
    r.region,
    r.last_minute AS minute,
    r.figure,
        CASE
            WHEN (m.incomplete AND (r.low < 0)) THEN (0)::bigint
            ELSE r.low
        END AS low,
        CASE
            WHEN (NOT m.incomplete) THEN r.high
            ELSE NULL::bigint
        END AS high,
        CASE
            WHEN (r.figure IS NULL) THEN 'unknown'::text
            WHEN m.incomplete THEN 'incomplete'::text
            ELSE r.quality
        END AS quality,
    ROW(ARRAY[r.track, r.region], r.first_minute, r.last_minute, false, m.incomplete, r.delayed, r.listeners, r.unmeasured, r.count, r.stddev, r.part_roundings, r.part_estimate, r.part_variance, r.part_bias_down, r.part_upper_variance, r.part_upper_bias, r.part_early, r.part_early_variance, r.part_late, r.part_untimed, r.part_weight, r.part_refused_weight, r.part_unbounded, r.part_guess, r.part_withholds_guess)::six.hushcount_parts AS parts
   FROM ( SELECT 'table'::text AS read_via,
            latest_rows.first_minute AS period_start,
            latest_rows.track,
            latest_rows.region,
            latest_rows.first_minute,
            latest_rows.last_minute,
            latest_rows.figure,
            latest_rows.low,
            latest_rows.high,
            latest_rows.quality,
            latest_rows.missing_minutes,
            latest_rows.delayed,
            latest_rows.delayed_as_of,
            latest_rows.listeners,
            latest_rows.unmeasured,
            latest_rows.count,
            latest_rows.stddev,
            latest_rows.part_roundings,
            latest_rows.part_estimate,
            latest_rows.part_variance,
            latest_rows.part_bias_down,
            latest_rows.part_upper_variance,
            latest_rows.part_upper_bias,
            latest_rows.part_early,
            latest_rows.part_early_variance,
            latest_rows.part_late,
            latest_rows.part_untimed,
            latest_rows.part_weight,
            latest_rows.part_refused_weight,
            latest_rows.part_unbounded,
            latest_rows.part_guess,
            latest_rows.part_withholds_guess
           FROM six.latest_rows
        UNION ALL
         SELECT 'function'::text,
            p.start,
            r_1.track,
            r_1.region,
            r_1.first_minute,
            r_1.last_minute,
            r_1.figure,
            r_1.low,
            r_1.high,
            r_1.quality,
            r_1.missing_minutes,
            r_1.delayed,
            r_1.delayed_as_of,
            r_1.listeners,
            r_1.unmeasured,
            r_1.count,
            r_1.stddev,
            r_1.part_roundings,
            r_1.part_estimate,
            r_1.part_variance,
            r_1.part_bias_down,
            r_1.part_upper_variance,
            r_1.part_upper_bias,
            r_1.part_early,
            r_1.part_early_variance,
            r_1.part_late,
            r_1.part_untimed,
            r_1.part_weight,
            r_1.part_refused_weight,
            r_1.part_unbounded,
            r_1.part_guess,
            r_1.part_withholds_guess
           FROM six.hushcount_starts(CURRENT_USER, 'latest'::text) p(start),
            LATERAL six.hushcount_latest(CURRENT_USER, p.start) r_1(track, region, first_minute, last_minute, figure, low, high, quality, missing_minutes, delayed, delayed_as_of, listeners, unmeasured, count, stddev, part_roundings, part_estimate, part_variance, part_bias_down, part_upper_variance, part_upper_bias, part_early, part_early_variance, part_late, part_untimed, part_weight, part_refused_weight, part_unbounded, part_guess, part_withholds_guess)) r,
    LATERAL ( SELECT (EXISTS ( SELECT
                   FROM six.incidents i
                  WHERE ((i.first_minute <= r.last_minute) AND (r.first_minute <= i.last_minute) AND COALESCE((i.track = r.track), true) AND COALESCE((i.region = r.region), true)))) AS incomplete
         OFFSET 0) m
  WHERE ((r.read_via = 'table'::text) = ((NOT false) AND six.hushcount_planned_unbound(false) AND ( SELECT six.hushcount_unbound(CURRENT_USER, false) AS hushcount_unbound)));
CREATE TABLE six.listed_keys (
    track text NOT NULL COLLATE pg_catalog."C",
    region text NOT NULL COLLATE pg_catalog."C"
);
CREATE TABLE six.readers (
    reader regrole NOT NULL,
    label text,
    see_ahead boolean DEFAULT false NOT NULL
);
ALTER TABLE ONLY six.catalogue_rows ATTACH PARTITION six.catalogue_ahead FOR VALUES IN (true);
ALTER TABLE ONLY six.catalogue_rows ATTACH PARTITION six.catalogue_out FOR VALUES IN (false);
INSERT INTO six.catalogue_ahead VALUES
	('coming', 'Coming', 'Cy', NULL, 'Rival', '2099-01-01', NULL, NULL, true);
INSERT INTO six.catalogue_out VALUES
	('hit', 'Hit', 'Ada', NULL, 'Harbour', '1999', NULL, NULL, false),
	('quiet', 'Quiet', 'Ada', NULL, 'Harbour', '1999', NULL, NULL, false),
	('other', 'Other', 'Cy', NULL, 'Rival', '1999', NULL, NULL, false);
INSERT INTO six.daily_rows VALUES
	('hit', 'DE', '2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', 400, 400, 406, 'good', 1320, false, '2026-03-06 00:59:00+00', false, false, 400, 0.003056865452046725, 1, 400, 9.344425995598816e-06, 0, 9.62851338754702e-06, 6.333508353763697, 1.619848148948222e-07, 0, -1.619848148948222e-07, 400, 400, 0, false, false, true),
	('hit', 'US', '2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', 1000, 1000, 1015, 'good', 1320, false, '2026-03-06 00:59:00+00', false, false, 1000, 0.003056865452046725, 1, 1000, 9.34442632687951e-06, 0, 9.586380999202281e-06, 14.646688571915831, 3.278444182797102e-08, 0, -3.278444182797102e-08, 1000, 1000, 0, false, false, true),
	('other', 'SE', '2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', 700, 700, 711, 'good', 1320, false, '2026-03-06 00:59:00+00', false, false, 700, 0.003056865452046725, 1, 700, 9.344426259561476e-06, 0, 9.5998317718063e-06, 10.534765039075195, 5.366166533349315e-08, 0, -5.366166533349315e-08, 700, 700, 0, false, false, true);
INSERT INTO six.hourly_rows VALUES
	('hit', 'DE', '2026-03-05 22:00:00+00', '2026-03-05 22:59:00+00', 400, 400, 406, 'good', 0, false, '2026-03-05 23:59:00+00', false, false, 400, 0.004764147400213127, 1, 400, 2.3155118249861876e-05, 0, 2.385909539699674e-05, 6.415704754527457, 0.0011045761639252305, 0, -0.0011045761639252305, 400.0010986328125, 400, 0, false, false, true),
	('hit', 'US', '2026-03-05 22:00:00+00', '2026-03-05 22:59:00+00', 1000, 1000, 1015, 'good', 0, false, '2026-03-05 23:59:00+00', false, false, 1000, 0.004764147400213127, 1, 1000, 2.3248921494220287e-05, 0, 2.385092481934126e-05, 14.729165231071894, 0.0005595336551778018, 0, -0.0005595336551778018, 1000.0005493164062, 1000, 0, false, false, true),
	('other', 'SE', '2026-03-05 22:00:00+00', '2026-03-05 22:59:00+00', 700, 700, 711, 'good', 0, false, '2026-03-05 23:59:00+00', false, false, 700, 0.004764147400213127, 1, 700, 2.321508679928847e-05, 0, 2.384963103275297e-05, 10.617102045403026, 0.0007989243022166193, 0, -0.0007989243022166193, 700.0007934570312, 700, 0, false, false, true),
	('hit', 'DE', '2026-03-05 23:00:00+00', '2026-03-05 23:59:00+00', 0, 0, 0, 'noise', 0, false, '2026-03-06 00:59:00+00', false, false, 0, 0.004336530803949673, 2, 0, 1.8805499413604395e-05, 0, 1.8814209234023326e-05, 0, 0, 0, -0, 0, 1, 0, false, false, true),
	('hit', 'US', '2026-03-05 23:00:00+00', '2026-03-05 23:59:00+00', 0, 0, 0, 'noise', 0, false, '2026-03-06 00:59:00+00', false, false, 0, 0.004336530803949673, 2, 0, 1.8805499413604395e-05, 0, 1.88137239805176e-05, 0, 0, 0, -0, 0, 1, 0, false, false, true),
	('other', 'SE', '2026-03-05 23:00:00+00', '2026-03-05 23:59:00+00', 0, 0, 0, 'noise', 0, false, '2026-03-06 00:59:00+00', false, false, 0, 0.004336530803949673, 2, 0, 1.8805499413604395e-05, 0, 1.8813723961203284e-05, 0, 0, 0, -0, 0, 1, 0, false, false, true),
	('hit', 'US', '2026-03-06 00:00:00+00', '2026-03-06 00:59:00+00', 300, 300, 321, 'good', 0, false, '2026-03-06 01:04:00+00', false, false, 300, 0.004057401642755753, 1, 300, 1.9228207589199807e-05, 0, 2.1988669272857634e-05, 20.789563161274675, 1.0937951628875453e-05, 0, -1.0937951628875453e-05, 300, 300, 0, false, false, true);
INSERT INTO six.hushcount_export VALUES
	('{"item":"track","key":["track","region"],"scope":{},"version":2}', '2026-03-06 01:04:00+00', '2026-03-06 01:04:00+00', '1772748000000.0a.29545985', '2026-03-06T01:05Z');
INSERT INTO six.hushcount_periods VALUES
	('HOURLY', '2026-03-05 22:00:00+00', '2026-03-05 22:59:00+00', '2026-03-06 01:04:00+00'),
	('HOURLY', '2026-03-05 23:00:00+00', '2026-03-05 23:59:00+00', '2026-03-06 01:04:00+00'),
	('DAILY', '2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', '2026-03-06 01:04:00+00'),
	('HOURLY', '2026-03-06 00:00:00+00', '2026-03-06 00:59:00+00', '2026-03-06 01:04:00+00');
INSERT INTO six.incident_rows VALUES
	(NULL, 'DE', '2026-03-05 22:10:00+00', '2026-03-05 22:19:00+00');
INSERT INTO six.label_days VALUES
	('2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', true);
INSERT INTO six.label_rows VALUES
	('quiet', 'SE', '2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', 0, 0, 0, 'noise', 1320, false, '2026-03-06 00:59:00+00', false, false, 0, 0.003056865452046725, 1, 0, 9.344426391916826e-06, 0, 9.346884087366371e-06, 0, 0, 0, 0, 0, 1, 0, false, false, true),
	('quiet', 'DE', '2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', 0, 0, 0, 'noise', 1320, false, '2026-03-06 00:59:00+00', false, false, 0, 0.003056865452046725, 1, 0, 9.344426391916826e-06, 0, 9.348754289517495e-06, 0, 0, 0, 0, 0, 1, 0, false, false, true),
	('hit', 'DE', '2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', 400, 400, 406, 'good', 1320, false, '2026-03-06 00:59:00+00', false, false, 400, 0.003056865452046725, 1, 400, 9.344425995598816e-06, 0, 9.62851338754702e-06, 6.333508353763697, 1.619848148948222e-07, 0, -1.619848148948222e-07, 400, 400, 0, false, false, true),
	('quiet', 'US', '2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', 1, 1, 1, 'good', 1320, false, '2026-03-06 00:59:00+00', false, false, 1, 0.003056865452046725, 1, 1, 9.279611465699087e-06, 0, 9.519885645473455e-06, 0.01581063879476752, 3.2672287488821894e-05, 0, -3.2672287488821894e-05, 1.000032663345337, 1, 0, false, false, true),
	('hit', 'US', '2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', 1000, 1000, 1015, 'good', 1320, false, '2026-03-06 00:59:00+00', false, false, 1000, 0.003056865452046725, 1, 1000, 9.34442632687951e-06, 0, 9.586380999202281e-06, 14.646688571915831, 3.278444182797102e-08, 0, -3.278444182797102e-08, 1000, 1000, 0, false, false, true),
	('hit', 'SE', '2026-03-05 00:00:00+00', '2026-03-05 23:59:00+00', 0, 0, 0, 'noise', 1320, false, '2026-03-06 00:59:00+00', false, false, 0, 0.003056865452046725, 1, 0, 9.344426391916826e-06, 0, 9.346884087366371e-06, 0, 0, 0, 0, 0, 1, 0, false, false, true);
INSERT INTO six.label_values VALUES
	(true, 'SE'),
	(true, 'DE'),
	(true, 'US');
INSERT INTO six.labels VALUES
	('Harbour');
INSERT INTO six.latest_rows VALUES
	('hit', 'US', '2026-03-06 00:00:00+00', '2026-03-06 01:04:00+00', 300, 300, 321, 'good', NULL, NULL, NULL, false, false, 300, 0.003871100509006756, 1, 300, 1.503210324251011e-05, 0, 1.719126803518724e-05, 20.780324082661544, 0.00025240000104531646, 0, -0.00025240000104531646, 300.000244140625, 300, 0, false, false, true);
INSERT INTO six.listed_keys VALUES
	('hit', 'US'),
	('hit', 'DE'),
	('other', 'SE');
INSERT INTO six.readers VALUES
	('harbour', 'Harbour', false);
ALTER TABLE ONLY six.hushcount_periods
    ADD CONSTRAINT hushcount_periods_pkey PRIMARY KEY (kind, first_minute);
ALTER TABLE ONLY six.label_days
    ADD CONSTRAINT label_days_pkey PRIMARY KEY (first_minute);
ALTER TABLE ONLY six.labels
    ADD CONSTRAINT labels_pkey PRIMARY KEY (label);
CREATE INDEX catalogue_rows_label_idx ON ONLY six.catalogue_rows USING btree (label);
CREATE INDEX catalogue_ahead_label_idx ON six.catalogue_ahead USING btree (label);
CREATE INDEX catalogue_rows_track_idx ON ONLY six.catalogue_rows USING btree (track);
CREATE INDEX catalogue_ahead_track_idx ON six.catalogue_ahead USING btree (track);
CREATE INDEX catalogue_out_label_idx ON six.catalogue_out USING btree (label);
CREATE INDEX catalogue_out_track_idx ON six.catalogue_out USING btree (track);
CREATE INDEX daily_rows_first_minute_idx ON six.daily_rows USING btree (first_minute);
CREATE INDEX daily_rows_track_first_minute_idx ON six.daily_rows USING btree (track, first_minute);
CREATE INDEX hourly_rows_first_minute_idx ON six.hourly_rows USING btree (first_minute);
CREATE INDEX hourly_rows_track_first_minute_idx ON six.hourly_rows USING btree (track, first_minute);
CREATE INDEX label_rows_first_minute_idx ON six.label_rows USING btree (first_minute);
CREATE INDEX label_rows_track_first_minute_idx ON six.label_rows USING btree (track, first_minute);
CREATE INDEX latest_rows_track_idx ON six.latest_rows USING btree (track);
CREATE INDEX listed_keys_track_idx ON six.listed_keys USING btree (track);
ALTER INDEX six.catalogue_rows_label_idx ATTACH PARTITION six.catalogue_ahead_label_idx;
ALTER INDEX six.catalogue_rows_track_idx ATTACH PARTITION six.catalogue_ahead_track_idx;
ALTER INDEX six.catalogue_rows_label_idx ATTACH PARTITION six.catalogue_out_label_idx;
ALTER INDEX six.catalogue_rows_track_idx ATTACH PARTITION six.catalogue_out_track_idx;
ALTER TABLE six.catalogue_ahead ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.catalogue_out ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.catalogue_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.daily_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.hourly_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.hushcount_export ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.hushcount_periods ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.incident_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.label_days ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.label_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.label_values ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.labels ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.latest_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE six.listed_keys ENABLE ROW LEVEL SECURITY;
CREATE POLICY readers ON six.hushcount_export FOR SELECT USING ((EXISTS ( SELECT
   FROM six.hushcount_rights(CURRENT_USER) hushcount_rights(label, see_ahead))));
ALTER TABLE six.readers ENABLE ROW LEVEL SECURITY;
GRANT USAGE ON SCHEMA six TO PUBLIC;
GRANT SELECT ON TABLE six.incidents TO PUBLIC;
GRANT SELECT ON TABLE six.daily TO PUBLIC;
GRANT SELECT ON TABLE six.hourly TO PUBLIC;
GRANT SELECT ON TABLE six.catalogue TO PUBLIC;
GRANT SELECT(last_minute) ON TABLE six.hushcount_export TO PUBLIC;
GRANT SELECT(last_release) ON TABLE six.hushcount_export TO PUBLIC;
GRANT SELECT(released_up_to) ON TABLE six.hushcount_export TO PUBLIC;
GRANT SELECT ON TABLE six.label_daily TO PUBLIC;
GRANT SELECT ON TABLE six.last_week TO PUBLIC;
GRANT SELECT ON TABLE six.latest TO PUBLIC;
