package hushcount.cli.read.postgres;

import hushcount.cli.api.Failure;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/**
 * Where the database is, and how to connect to it. The URL's own settings come before the defaults here.
 *
 * @param url without {@code currentSchema}, which a pooler would refuse or drop
 * @param schema the first that {@code currentSchema} names
 */
record Address(String url, Properties defaults, @Nullable String schema) {
    private static final Pattern FIRST_SCHEMA =
            Pattern.compile("\\s*(?:\"((?:[^\"]|\"\")+)\"|([^\",\\s]+))\\s*(?:,.*)?");
    private static final int LOGIN_SECONDS = 20;

    static Address of(String url) {
        Properties given = Driver.parseURL(url, null);
        if (given == null) {
            // It may hold a password, so it is not repeated.
            throw Failure.misuse("--to must be a time, or a URL like jdbc:postgresql://HOST:5432/DATABASE?user=NAME");
        }
        Properties defaults = new Properties();
        PGProperty.APPLICATION_NAME.set(defaults, "hushcount export");
        PGProperty.TCP_KEEP_ALIVE.set(defaults, true);
        PGProperty.LOGIN_TIMEOUT.set(defaults, LOGIN_SECONDS);
        // A pooler may give each transaction another session, which has other prepared statements.
        PGProperty.PREPARE_THRESHOLD.set(defaults, 0);
        Optional.ofNullable(System.getenv("PGPASSWORD")).ifPresent(word -> PGProperty.PASSWORD.set(defaults, word));
        if (!PGProperty.SSL_MODE.isPresent(given) && !PGProperty.SSL.isPresent(given) && !isLoopback(given)) {
            checkCertificate(given, defaults);
        }
        String path = PGProperty.CURRENT_SCHEMA.getOrDefault(given);
        return new Address(
                url.replaceAll("(?<=[?&])currentSchema=[^&]*&?", ""),
                defaults,
                path == null || path.isEmpty() ? null : firstSchemaIn(path));
    }

    private static boolean isLoopback(Properties given) {
        return Arrays.stream(Objects.requireNonNull(PGProperty.PG_HOST.getOrDefault(given))
                        .split(",", -1))
                .allMatch(host -> {
                    try {
                        return host.equalsIgnoreCase("localhost")
                                || InetAddress.ofLiteral(host).isLoopbackAddress();
                    } catch (IllegalArgumentException isAName) {
                        return false;
                    }
                });
    }

    /** The driver trusts only the authorities in a file. Without one, the system's own serve. */
    private static void checkCertificate(Properties given, Properties defaults) {
        PGProperty.SSL_MODE.set(defaults, "verify-full");
        boolean hasFiles = PGProperty.SSL_ROOT_CERT.isPresent(given)
                || PGProperty.SSL_KEY.isPresent(given)
                || Files.exists(Path.of(System.getProperty("user.home"), ".postgresql", "root.crt"));
        if (!hasFiles) {
            PGProperty.SSL_FACTORY.set(defaults, DefaultJavaSSLFactory.class.getName());
        }
    }

    /** As PostgreSQL reads a search path: a name in double quotes is taken as it is, and any other in lower case. */
    private static String firstSchemaIn(String path) {
        Matcher name = FIRST_SCHEMA.matcher(path);
        if (!name.matches()) {
            throw Failure.misuse("currentSchema must name a schema, in double quotes if it has spaces");
        }
        return name.group(1) != null
                ? name.group(1).replace("\"\"", "\"")
                : Pattern.compile("[A-Z]")
                        .matcher(name.group(2))
                        .replaceAll(letter -> Character.toString(
                                Character.toLowerCase(letter.group().charAt(0))));
    }

    boolean checksCertificateUnasked() {
        return PGProperty.SSL_MODE.isPresent(defaults);
    }

    /** @param silence how long it waits for any answer */
    Connection connect(Duration silence) throws SQLException {
        Properties properties = new Properties();
        properties.putAll(defaults);
        PGProperty.SOCKET_TIMEOUT.set(properties, (int) silence.toSeconds());
        return Objects.requireNonNull(new Driver().connect(url, properties));
    }

    /** It may hold a password. */
    @Override
    public String toString() {
        return "a database's address";
    }
}
