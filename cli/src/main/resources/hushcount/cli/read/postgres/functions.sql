-- Sums and ratios with the intervals that `hushcount get` gives. They repeat Estimate, Interval, Answer and Ratio, and SumsTest
-- holds them to those.

-- A sum sees its rows, and not the condition that chose them. Of WHERE region IN ('SE', 'NO') it may get only Sweden's. This chooses
-- the rows itself, and tells the sum what it is meant to cover.
CREATE OR REPLACE FUNCTION hushcount_in(parts hushcount_parts, VARIADIC named text[]) RETURNS hushcount_parts
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    parts.named_values := named;
    RETURN CASE WHEN parts.other_values <@ named OR parts.other_values = named THEN parts END;
END $$;

-- Whether a sum has rows of every value, such as a region, that it is meant to cover.
CREATE OR REPLACE FUNCTION hushcount_covers(all_parts hushcount_parts[]) RETURNS boolean
LANGUAGE sql IMMUTABLE PARALLEL SAFE AS $$
    WITH kinds AS (SELECT DISTINCT other_values, named_values FROM unnest(all_parts) WHERE first_minute IS NOT NULL),
        found AS (SELECT DISTINCT field, value FROM kinds, unnest(other_values) WITH ORDINALITY v (value, field))
    SELECT CASE WHEN count(named_values) = 0
        -- The condition may have let through values that have no rows.
        THEN bool_and(cardinality(other_values) = 0)
        -- Each named value is there, and with several fields each of their combinations.
        ELSE count(named_values) = count(*) AND count(DISTINCT named_values) = 1
            AND bool_and(named_values <@ ARRAY(SELECT value FROM found))
            AND count(*) = (SELECT round(exp(sum(ln(choices)))) FROM (SELECT count(*) AS choices FROM found GROUP BY field) f)
        END IS TRUE
    FROM kinds $$;

CREATE OR REPLACE FUNCTION hushcount_add_up(all_parts hushcount_parts[]) RETURNS hushcount_figure
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path FROM CURRENT AS $$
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
    missing integer;
BEGIN
    SELECT count(*) AS rows, count(p.count) AS counts, count(p.estimate) AS estimates,
           count(DISTINCT floor(extract(epoch FROM p.first_minute) / 86400)) AS days,
           count(DISTINCT (p.first_minute, p.last_minute)) FILTER (WHERE p.count IS NOT NULL) AS periods,
           count(DISTINCT floor(extract(epoch FROM p.first_minute) / 86400)) FILTER (WHERE p.count IS NOT NULL) AS counted_days,
           count(DISTINCT (p.first_minute, p.key)) > count(DISTINCT (p.first_minute, p.event_values)) AS may_share_events,
           bool_and(p.whole) AS whole, bool_or(p.incomplete) AS incomplete, bool_or(p.delayed) AS delayed,
           bool_and(p.listeners) AS listeners, bool_or(p.listeners) AS some_listeners, bool_or(p.unmeasured) AS unmeasured,
           sum(p.count) AS count, sum(p.stddev * p.stddev) AS count_variance, sum(p.roundings) AS roundings,
           sum(p.estimate) AS value, sum(p.variance) AS variance, abs(sum(p.bias_down)) AS bias_down,
           sum(p.upper_variance) AS upper_variance, abs(sum(p.upper_bias)) AS upper_bias,
           sum(p.early) AS early, sum(p.early_variance) AS early_variance, greatest(0, sum(p.late)) AS late, sum(p.untimed) AS untimed,
           coalesce(sum(p.refused_weight) / nullif(sum(p.weight), 0), 0) AS refused_share,
           bool_or(p.unbounded) AS unbounded, bool_or(p.guess) AS guess, bool_or(p.withholds_guess) AS withholds_guess
    INTO t
    -- A join repeats a track for each of its artists, and two views may have the same day. Its events count once, by the row that knows most.
    FROM (SELECT DISTINCT ON (key, first_minute, last_minute) * FROM unnest(all_parts) WHERE first_minute IS NOT NULL
          ORDER BY key, first_minute, last_minute, count IS NULL, NOT whole, missing_minutes IS NULL, delayed IS NOT TRUE) p;
    SELECT sum(minutes) INTO missing
    FROM (SELECT max(p.missing_minutes) AS minutes FROM unnest(all_parts) p GROUP BY p.first_minute) periods;

    IF t.periods > t.counted_days THEN
        RAISE EXCEPTION 'periods of one UTC day share noise, so they cannot be added up'
            USING HINT = 'Group by hour, or read daily or latest.';
    END IF;
    IF t.may_share_events THEN
        RAISE EXCEPTION 'artists, albums and labels may share tracks, so they cannot be added up'
            USING HINT = 'Group by them, or export a key that has the track and no names.';
    END IF;
    IF t.counts = 0 THEN
        RETURN ROW(NULL::bigint, NULL::bigint, NULL::bigint, 'unknown'::text, false, t.days::integer, missing);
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

    open_ended := t.incomplete OR saturated OR NOT t.whole OR t.counts < t.rows OR NOT hushcount_covers(all_parts);
    RETURN ROW(
        figure,
        CASE WHEN t.incomplete AND t.delayed THEN NULL WHEN open_ended THEN greatest(0, low) ELSE low END,
        CASE WHEN NOT open_ended THEN high END,
        CASE
            WHEN t.incomplete AND t.delayed THEN 'delayed and incomplete'
            WHEN t.incomplete THEN 'incomplete'
            WHEN t.delayed THEN 'delayed'
            WHEN low <= 0 THEN 'noise'
            WHEN open_ended THEN 'at least'
            WHEN greatest(high - figure, figure - low)::float8 / figure <= 0.1 THEN 'good'
            WHEN greatest(high - figure, figure - low)::float8 / figure <= 0.3 THEN 'fair'
            ELSE 'rough'
        END,
        estimated AND NOT open_ended AND coalesce(missing, 0) = 0,
        t.days::integer,
        missing);
END $$;

CREATE OR REPLACE AGGREGATE hushcount_sum(hushcount_parts) (
    sfunc = array_append, stype = hushcount_parts[], initcond = '{}', finalfunc = hushcount_add_up, parallel = safe);

-- The caps need not refuse both figures alike, so the interval reaches from one's low end over the other's high end to the reverse.
CREATE OR REPLACE FUNCTION hushcount_ratio(numerator hushcount_figure, denominator hushcount_figure) RETURNS hushcount_quotient
LANGUAGE sql IMMUTABLE PARALLEL SAFE
RETURN CASE
    WHEN (numerator.estimated AND denominator.estimated) IS NOT TRUE THEN
        ROW(NULL, NULL, NULL, NULL,
            'A figure lacks keys, events or minutes, counts listeners, or has no estimate. Name its regions or types with hushcount_in.')::hushcount_quotient
    WHEN 'delayed' IN (numerator.quality, denominator.quality) THEN
        ROW(NULL, NULL, NULL, true, 'A delay has moved events into or out of the period.')::hushcount_quotient
    WHEN denominator.low <= 0 THEN
        ROW(NULL, NULL, NULL, NULL, 'The denominator cannot be told from zero.')::hushcount_quotient
    ELSE ROW(
        greatest(0, numerator.figure)::float8 / denominator.figure,
        greatest(0, numerator.low)::float8 / denominator.high,
        greatest(0, numerator.high)::float8 / denominator.low,
        false,
        NULL)::hushcount_quotient
END;
