-- Adds what tables.sql has and 6.0.0's lacked. Columns are added at the end, so 6.0.0's export can still write.

ALTER TYPE hushcount_parts
    ADD ATTRIBUTE missing_minutes integer, ADD ATTRIBUTE event_values text[], ADD ATTRIBUTE other_values text[],
    ADD ATTRIBUTE may_lack_values boolean, ADD ATTRIBUTE named_values text[];
ALTER TYPE hushcount_figure ADD ATTRIBUTE missing_minutes integer;

ALTER TABLE hushcount_export
    ADD revision integer, ADD cluster text, ADD first_minute timestamptz, ADD latest_is_stale boolean NOT NULL DEFAULT false,
    ADD names_from_events boolean;
ALTER TABLE hushcount_periods ADD stale boolean NOT NULL DEFAULT false;

UPDATE hushcount_export SET first_minute = date_trunc('day', least(last_minute, (SELECT min(first_minute) FROM hushcount_periods)), 'UTC');
