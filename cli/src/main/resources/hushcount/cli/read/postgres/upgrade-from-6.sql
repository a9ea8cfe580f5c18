-- Adds what tables.sql has and 6.0.0's lacked. Columns are added at the end, so 6.0.0's export can still write.

ALTER TYPE hushcount_parts
    ADD ATTRIBUTE missing_minutes integer, ADD ATTRIBUTE event_values text[], ADD ATTRIBUTE other_values text[],
    ADD ATTRIBUTE named_values text[];
ALTER TYPE hushcount_figure ADD ATTRIBUTE missing_minutes integer;

ALTER TABLE hushcount_export
    ADD revision integer, ADD cluster text, ADD first_day timestamptz, ADD latest_is_stale boolean NOT NULL DEFAULT false,
    ADD names_from_events boolean, ADD sees_ahead boolean;
ALTER TABLE hushcount_periods ADD stale boolean NOT NULL DEFAULT false, ADD unchecked boolean NOT NULL DEFAULT true;
UPDATE hushcount_periods SET unchecked = false WHERE NOT {{rows_may_follow_catalogue}};

UPDATE hushcount_export SET first_day = date_trunc('day', least(last_minute, (SELECT min(first_minute) FROM hushcount_periods)), 'UTC');
