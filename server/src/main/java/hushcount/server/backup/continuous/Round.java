package hushcount.server.backup.continuous;

import hushcount.server.bucket.Bucket;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.View;

/** What one turn of a {@link Chore} works on. */
record Round(View view, StoreSettings settings, Bucket bucket) {}
