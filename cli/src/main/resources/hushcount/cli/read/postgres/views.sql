-- What readers see. A row policy would not do: a reader's conditions reach the hidden rows' indexes and statistics, and EXPLAIN
-- tells what they met. So a reader's plan holds a table only if the reader may see all of it. Other rows come from functions that run as
-- the owner, which the planner cannot look into. Their first argument is the reader's role.

-- Anyone may call the functions, so a role counts only if the session could take it on with SET ROLE.
CREATE OR REPLACE FUNCTION hushcount_rights(name) RETURNS TABLE (label text, see_ahead boolean) {{as_owner}} ROWS 1 AS $$
    SELECT label, see_ahead
    FROM (SELECT reader::oid, label, see_ahead FROM readers UNION ALL SELECT quote_ident(current_user)::regrole, NULL, true) r
    WHERE pg_has_role($1, reader, 'USAGE') AND pg_has_role(session_user, $1,
        CASE WHEN current_setting('server_version_num')::integer < 160000 THEN 'MEMBER' ELSE 'SET' END) $$;

-- Whether no label binds the role, and if the second argument is true, no embargo either.
CREATE OR REPLACE FUNCTION hushcount_unbound(name, boolean) RETURNS boolean {{as_owner}} AS $$
    SELECT EXISTS (SELECT FROM hushcount_rights($1) WHERE label IS NULL AND (see_ahead OR NOT $2)) $$;

-- IMMUTABLE makes the planner call it at once, and leave out a table before it has looked at its statistics. A prepared plan can
-- outlive the answer, so the views ask again as they run.
CREATE OR REPLACE FUNCTION hushcount_planned_unbound(boolean) RETURNS boolean LANGUAGE sql IMMUTABLE SET search_path FROM CURRENT AS $$
    SELECT hushcount_unbound(current_user, $1) $$;

-- Those that are embargoed, or the others. A label sees its own records before they are out, as its token does.
CREATE OR REPLACE FUNCTION hushcount_records(name, boolean) RETURNS SETOF catalogue_rows {{as_owner}} AS $$
    SELECT * FROM catalogue_rows WHERE embargoed = $2 AND hushcount_unbound($1, $2) AND {{is_record}}
    UNION ALL
    SELECT * FROM catalogue_rows c WHERE embargoed = $2 AND NOT hushcount_unbound($1, $2) AND {{is_own}} $$;

CREATE OR REPLACE VIEW catalogue AS
SELECT {{item}}, title, artist, album, label, released, artist_id, album_id
FROM (SELECT 'out' AS read_via, * FROM catalogue_out
      UNION ALL SELECT 'own', * FROM hushcount_records(current_user, false)
      UNION ALL SELECT 'ahead', * FROM hushcount_records(current_user, true)) c
WHERE CASE read_via WHEN 'ahead' THEN true
    ELSE (read_via = 'out') = (hushcount_planned_unbound(false) AND (SELECT hushcount_unbound(current_user, false))) END;

CREATE OR REPLACE FUNCTION hushcount_incidents(name) RETURNS SETOF incident_rows {{as_owner}} ROWS 5 AS {{quote}}
    SELECT * FROM incident_rows r WHERE {{shows_incident}} {{quote}};

CREATE OR REPLACE VIEW incidents AS SELECT * FROM hushcount_incidents(current_user);

-- The figures' functions give one period a call, so that a condition on time still spares the other periods.
CREATE OR REPLACE FUNCTION hushcount_starts(name, text) RETURNS SETOF timestamptz {{as_owner}} ROWS 20 AS $$
    SELECT first_minute FROM hushcount_periods WHERE lower(kind COLLATE "C") = $2 AND EXISTS (SELECT FROM hushcount_rights($1))
    UNION ALL SELECT NULL WHERE $2 = 'latest' $$;

{{function_of_latest}};
{{function_of_hourly}};
{{function_of_daily}};

CREATE OR REPLACE VIEW latest AS
SELECT {{key}}, last_minute AS minute, {{answer}}, {{parts_of_latest}}
FROM {{shown_of_latest}};

CREATE OR REPLACE VIEW hourly AS SELECT {{columns_of_hourly}} FROM {{shown_of_hourly}};

CREATE OR REPLACE VIEW daily AS SELECT {{columns_of_daily}} FROM {{shown_of_daily}};
