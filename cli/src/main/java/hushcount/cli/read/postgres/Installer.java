package hushcount.cli.read.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;

/** Makes the tables, or brings those of an earlier release up to date in place, so that their rows, grants and users' views stay. */
record Installer(Database database, Layout layout) {
    /** It rises with any change to the SQL files. 6.0.0 stored none, and its export can still write to these tables. */
    private static final int REVISION = 1;

    /** @param afterUpgrade runs in the upgrade's transaction */
    void install(Runnable afterUpgrade) {
        database.transact(() -> {
            database.lockForCreation();
            if (database.text("SELECT to_regclass('hushcount_export')").isEmpty()) {
                create();
                return true;
            }
            Optional<String> found = database.text("SELECT layout FROM hushcount_export");
            if (!found.equals(Optional.of(Text.stored(layout.identity())))) {
                throw new Failure(
                        "this schema holds %s, and this export is of %s. Name another schema in the URL, with currentSchema=NAME."
                                .formatted(found.orElse("no export"), layout.identity()));
            }
            if (database.text("SELECT to_jsonb(e) ->> 'revision' FROM hushcount_export e")
                    .isEmpty()) {
                run("replication.sql");
                run("upgrade-from-6.sql");
                defineFunctionsAndViews();
                database.update("UPDATE hushcount_export SET revision = " + REVISION);
                afterUpgrade.run();
            }
            return true;
        });
    }

    private void create() {
        run("tables.sql");
        if (layout.goesByCatalogue()) {
            run("label-tables.sql");
        }
        run("replication.sql");
        defineFunctionsAndViews();
        run("grants.sql");
        database.update(
                "INSERT INTO hushcount_export (layout, revision) VALUES (?, " + REVISION + ")", layout.identity());
    }

    private void defineFunctionsAndViews() {
        run("functions.sql");
        run("views.sql");
        if (layout.goesByCatalogue()) {
            run("label-views.sql");
        }
    }

    private void run(String script) {
        try (InputStream file = Objects.requireNonNull(Installer.class.getResourceAsStream(script))) {
            database.script(layout.sql(new String(file.readAllBytes(), UTF_8)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
