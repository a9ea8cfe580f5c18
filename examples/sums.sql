-- Adds up the rows of `hushcount export --per` in DuckDB, with the intervals that `hushcount get` gives for the same sum.
--
--   .read sums.sql
--   SELECT album, unnest(hushcount_sum(day)) FROM 'week.parquet' AS day GROUP BY album;
--
-- Different keys and different UTC days have independent noise. Two periods that meet within a UTC day share some, so a group that
-- holds such periods is refused: export the longer period instead. A group must not hold the same key and period twice.
--
-- Quote `figure`, `low`, `high` and `quality`, which allow for lost events and hidden keys, and check `missing_minutes`.

CREATE OR REPLACE MACRO hushcount_z() AS 1.959963984540054::DOUBLE;
CREATE OR REPLACE MACRO hushcount_clamp(x, low, high) AS least(greatest(x, low), high);

CREATE OR REPLACE MACRO hushcount_terms(r) AS {
    count: CASE WHEN count(r.change) = count(r.keys) THEN sum(r.change)::BIGINT END,
    count_variance: sum(r.change_stddev ** 2),
    roundings: sum(r.part_roundings),
    value: CASE WHEN count(r.part_estimate) = count(r.keys) THEN sum(r.part_estimate)::BIGINT END,
    variance: sum(r.part_variance),
    bias_down: abs(sum(r.part_bias_down)),
    upper_variance: sum(r.part_upper_variance),
    upper_bias: abs(sum(r.part_upper_bias)),
    early: sum(r.part_early),
    early_variance: sum(r.part_early_variance),
    late: greatest(0, sum(r.part_late)),
    untimed: sum(r.part_untimed),
    added_back: coalesce(sum(r.part_refused_weight) / nullif(sum(r.part_weight), 0), 0) * abs(sum(r.part_estimate)),
    is_unbounded: bool_or(r.part_unbounded),
    guess: bool_or(r.part_guess),
    withholds_guess: bool_or(r.part_withholds_guess),
    delayed: bool_or(r.delayed),
    incomplete: bool_or(r.change_incomplete),
    listed_only: bool_or(r.listed_only),
    missing_minutes: coalesce(list_sum(list_transform(
        list(DISTINCT {since: r.change_since, missing: r.missing_minutes}), lambda period: period.missing)), 0)::BIGINT,
    shares_noise: max(epoch(r.change_since)) FILTER (epoch(r.change_since) % 86400 <> 86340) > min(epoch(r.change_since))
};

-- How much lower the truth may be because the share of refused events, or the hours of play, are misjudged.
CREATE OR REPLACE MACRO hushcount_most_down(t, seen) AS least(
    CASE WHEN seen < t.added_back THEN hushcount_clamp(
        t.early + hushcount_clamp(6 * seen / t.added_back - 2, 0, 1) * hushcount_z() * sqrt(t.early_variance), seen, t.added_back)
    ELSE seen END,
    t.bias_down + greatest(0, t.untimed - hushcount_z() * sqrt(t.variance)));

CREATE OR REPLACE MACRO hushcount_reach_down(t, down) AS round(sqrt(
    hushcount_z() ** 2 * t.variance + down ** 2
    + CASE WHEN t.withholds_guess AND t.added_back <> 0
        THEN 2 * least(1, down / t.added_back) ** 2 * down * hushcount_z() * sqrt(t.variance) ELSE 0 END))::BIGINT;

CREATE OR REPLACE MACRO hushcount_reach_up(t, noise) AS round(sqrt(
    noise ** 2 + greatest(t.upper_bias, t.late) ** 2
    + CASE WHEN t.late > 0 THEN 2 * least(1, (t.late / noise) ** 2) * t.late * noise ELSE 0 END))::BIGINT;

CREATE OR REPLACE MACRO hushcount_saturated(t, down, size) AS t.is_unbounded OR (t.guess AND (
    abs(down) > size / 2 OR t.upper_bias > 2 * size OR (size < 4 * sqrt(t.variance) AND t.upper_variance > 9 * t.variance)));

CREATE OR REPLACE MACRO hushcount_columns(t, reach, down, saturated) AS {
    change: t.count,
    change_low: t.count - reach,
    change_high: t.count + reach,
    change_estimate: CASE WHEN NOT (saturated AND t.withholds_guess) THEN t.value END,
    change_estimate_low: CASE
        WHEN t.value IS NULL THEN NULL
        WHEN saturated AND t.withholds_guess THEN t.count - reach
        WHEN t.is_unbounded THEN least(t.value, t.count - reach)
        ELSE t.value - hushcount_reach_down(t, down) END,
    change_estimate_high: CASE WHEN NOT saturated THEN t.value + hushcount_reach_up(t, hushcount_z() * sqrt(t.upper_variance)) END,
    delayed: t.delayed,
    change_incomplete: t.incomplete,
    listed_only: t.listed_only,
    missing_minutes: t.missing_minutes
};

-- What a table of `get` shows of those columns: one figure, the ends that hold for all of its events, and a word for its quality.
CREATE OR REPLACE MACRO hushcount_graded(c, figure, low, high) AS struct_insert(c,
    figure := figure,
    low := CASE WHEN c.delayed AND c.change_incomplete THEN NULL WHEN high IS NULL AND low < 0 THEN 0 ELSE low END,
    high := high,
    quality := CASE
        WHEN figure IS NULL THEN 'unknown'
        WHEN c.delayed AND c.change_incomplete THEN 'delayed and incomplete'
        WHEN c.change_incomplete THEN 'incomplete'
        WHEN c.delayed THEN 'delayed'
        WHEN low <= 0 THEN 'noise'
        WHEN high IS NULL THEN 'at least'
        WHEN greatest(high - figure, figure - low) / figure <= 0.1 THEN 'good'
        WHEN greatest(high - figure, figure - low) / figure <= 0.3 THEN 'fair'
        ELSE 'rough' END);

CREATE OR REPLACE MACRO hushcount_answer(c) AS hushcount_graded(c,
    if(c.change_estimate_high IS NULL, c.change, c.change_estimate),
    if(c.change_estimate_high IS NULL, c.change_low, c.change_estimate_low),
    if(c.change_incomplete OR c.listed_only, NULL, c.change_estimate_high));

-- A macro's argument is copied into each place that uses it. The lambdas give the large ones a name instead.
CREATE OR REPLACE MACRO hushcount_sum(r) AS list_transform([hushcount_terms(r)], lambda t:
    CASE WHEN t.shares_noise THEN error('periods that meet within a UTC day share noise: group by minute, or export a longer period')
    ELSE list_transform(list_transform([hushcount_most_down(t, greatest(t.bias_down, t.early))], lambda down: hushcount_columns(
        t,
        ceil(hushcount_z() * sqrt(t.count_variance + if(t.roundings < 2, 0, least(t.roundings / 12, t.count_variance))) - 0.5)::BIGINT,
        down,
        hushcount_saturated(t, down, greatest(1, abs(t.value))))), lambda c: hushcount_answer(c))[1] END)[1];
