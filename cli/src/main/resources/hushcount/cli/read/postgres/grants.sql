-- Only for new tables, so that an upgrade does not bring back what their owner has revoked.

ALTER TABLE hushcount_export ENABLE ROW LEVEL SECURITY;
CREATE POLICY readers ON hushcount_export FOR SELECT USING (EXISTS (SELECT FROM hushcount_rights(current_user)));

GRANT SELECT (last_minute, last_release, released_up_to) ON hushcount_export TO PUBLIC;
GRANT SELECT ON catalogue, incidents, latest, hourly, daily{{label_views}} TO PUBLIC;
