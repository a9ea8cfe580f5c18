package hushcount.server.backup.continuous;

import hushcount.server.bucket.Bucket;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.View;

/**
 * What one turn of a {@link Chore} works on.
 *
 * @param retentionDays as last ordered; 0 keeps all days
 * @param expiryWaits whether the time is in doubt after a gap of days
 */
record Round(View view, StoreSettings settings, int retentionDays, boolean expiryWaits, Bucket bucket) {}
