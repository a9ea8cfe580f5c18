package hushcount.cli.e2e.guides;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The guides that share the practice cluster, under real noise. */
@Lengthy
class AnalystGuidesIT {
    private static final Pattern SQL = Pattern.compile("```sql\n\\.read (.*)\n(.*)\n```");

    @Test
    void theirCommandsPrintWhatThePagesShow(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws IOException, SQLException {
        try (Reader reader = new Reader(folder)) {
            reader.follow("release-day", "label-week", "reading-numbers");
        }
        assertThat(albumsBySql(folder)).containsExactlyInAnyOrder("First Light", "High Noon", "Low Tide", "Postcards");
    }

    private static List<String> albumsBySql(Path folder) throws IOException, SQLException {
        Matcher block = SQL.matcher(Reader.page("label-week"));
        assertThat(block.find()).isTrue();
        List<String> albums = new ArrayList<>();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckDb.createStatement()) {
            sql.execute("SET file_search_path = '" + folder + "'");
            sql.execute(Files.readString(folder.resolve(block.group(1))));
            try (ResultSet rows = sql.executeQuery(block.group(2))) {
                while (rows.next()) {
                    albums.add(rows.getString("album"));
                }
            }
        }
        return albums;
    }
}
