-- Under a publication of all tables, PostgreSQL refuses to update or delete rows that it cannot name. A whole key can be too wide for
-- an index, so the whole row names them.
DO $$
DECLARE
    name text;
BEGIN
    FOREACH name IN ARRAY ARRAY['hushcount_export', 'readers', 'catalogue_rows', 'catalogue_out', 'catalogue_ahead', 'incident_rows',
        'latest_rows', 'hourly_rows', 'daily_rows', 'label_values', 'label_rows', 'listed_keys']
    LOOP
        EXECUTE format('ALTER TABLE IF EXISTS %I REPLICA IDENTITY FULL', name);
    END LOOP;
END $$;
