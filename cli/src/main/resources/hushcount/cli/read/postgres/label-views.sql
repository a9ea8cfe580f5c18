-- What readers see of the tables in label-tables.sql.

-- It has a row for each track, value and day, also where none has been fetched, so that a sum knows what it lacks. For the same
-- reason each track and day has a row of nulls, which stands for the values that were never listed.
CREATE OR REPLACE VIEW label_grid WITH (security_invoker) AS
SELECT *
FROM (SELECT label, {{item}}, bool_and(embargoed) AS embargoed FROM catalogue_rows JOIN labels USING (label) GROUP BY 1, 2) t
CROSS JOIN (SELECT whole{{others}} FROM label_values UNION ALL SELECT true{{no_others}} WHERE {{has_others}}) v
CROSS JOIN (SELECT first_minute FROM label_days) d
LEFT JOIN label_rows USING ({{key}}, first_minute);

-- As in views.sql, readers get these rows only from functions.
CREATE OR REPLACE FUNCTION hushcount_label_days(name) RETURNS TABLE (label text, period_start timestamptz) {{as_owner}} ROWS 20 AS $$
    SELECT label, first_minute FROM labels l, label_days
    WHERE (l.label IN (SELECT label FROM hushcount_rights($1)) OR (SELECT hushcount_unbound($1, false)))
        AND EXISTS (SELECT FROM catalogue_rows c WHERE c.label = l.label AND {{shows_record}} OFFSET 0) $$;

CREATE OR REPLACE FUNCTION hushcount_label_day(name, text, timestamptz) RETURNS SETOF label_grid {{as_owner}} AS {{quote}}
    SELECT * FROM label_grid c
    WHERE label = $2 AND first_minute = $3 AND {{shows_record}} AND (
        (SELECT hushcount_unbound($1, false))
        OR NOT ({{has_others}} AND ROW(true{{others}}) IS NOT NULL)
        OR (whole{{others}}) IN (
            SELECT DISTINCT true{{others_of_row}} FROM listed_keys r JOIN catalogue_rows c USING ({{item}}) WHERE {{is_own}})) {{quote}};

CREATE OR REPLACE VIEW label_daily AS
SELECT d.label, {{key}}, (period_start AT TIME ZONE 'UTC')::date AS day, {{answer}}, missing_minutes, delayed_as_of, {{parts_of_label}}
FROM hushcount_label_days(current_user) d, hushcount_label_day(current_user, d.label, d.period_start) r, {{marks}};

-- One track's rows by its index, which a label's condition on the views cannot use. The track is sought among the reader's own
-- records, since the pages that a search of the whole catalogue reads would confirm a guess at a hidden id.
CREATE OR REPLACE FUNCTION hushcount_shows(name, text) RETURNS boolean {{as_owner}} AS {{quote}}
    SELECT NOT {{hides_tracks_from_all}} AND hushcount_unbound($1, false) OR $2 = ANY (ARRAY(
        SELECT {{item}} FROM hushcount_records($1, false) UNION ALL SELECT {{item}} FROM hushcount_records($1, true))) {{quote}};

{{track_of_hourly}};
{{track_of_daily}};
