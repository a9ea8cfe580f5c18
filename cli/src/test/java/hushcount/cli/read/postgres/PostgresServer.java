package hushcount.cli.read.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.Loopback;
import hushcount.fixtures.Prerequisite;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** A real PostgreSQL on a loopback port. Its database {@code counts} belongs to {@code hushcount}, which is no superuser. */
public final class PostgresServer implements AutoCloseable {
    private static final Path DEBIAN = Path.of("/usr/lib/postgresql");

    /** PostgreSQL refuses to run as root. */
    private static final boolean AS_NOBODY = System.getProperty("user.name").equals("root");

    private final Path programs;
    private final Path folder;
    private int port;
    private Process server;

    public PostgresServer() throws IOException, InterruptedException {
        Optional<Path> found = findPrograms();
        Prerequisite.require(found.isPresent(), "PostgreSQL's initdb on the PATH");
        programs = found.orElseThrow();
        // The tests' own folders may be closed to another user.
        folder = Files.createTempDirectory(Path.of("/tmp"), "hushcount-postgres");
        if (AS_NOBODY) {
            Files.setOwner(
                    folder,
                    folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        }
        int exit = launch(
                        "initdb",
                        "-D",
                        "data",
                        "-U",
                        "postgres",
                        "-A",
                        "trust",
                        "-E",
                        "UTF8",
                        "--no-locale",
                        "--no-sync")
                .waitFor();
        assertThat(exit).as(log()).isZero();
        // Another test may take the port before the server does.
        for (int tries = 0; tries < 5 && (server == null || !server.isAlive()); tries++) {
            port = Loopback.bind(address -> {
                try (ServerSocket socket = new ServerSocket(address.getPort(), 1, address.getAddress())) {
                    return socket.getLocalPort();
                }
            });
            start();
        }
        assertThat(server.isAlive()).as(log()).isTrue();
        run("postgres", "postgres", "CREATE ROLE hushcount LOGIN CREATEROLE");
        run("postgres", "postgres", "CREATE DATABASE counts OWNER hushcount");
    }

    private static Optional<Path> findPrograms() throws IOException {
        List<Path> folders = new ArrayList<>(
                Stream.of(System.getenv("PATH").split(":", -1)).map(Path::of).toList());
        if (Files.isDirectory(DEBIAN)) {
            try (Stream<Path> versions = Files.list(DEBIAN)) {
                versions.sorted(Comparator.reverseOrder()).forEach(version -> folders.add(version.resolve("bin")));
            }
        }
        return folders.stream()
                .filter(place -> Files.isExecutable(place.resolve("initdb")))
                .findFirst();
    }

    private Process launch(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(
                AS_NOBODY ? List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups") : List.of());
        command.add(programs.resolve(program).toString());
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()));
        builder.environment().put("LC_ALL", "C");
        return builder.start();
    }

    public void start() throws IOException {
        server = launch(
                "postgres",
                "-D",
                "data",
                "--port=" + port,
                "--listen_addresses=127.0.0.1",
                "--unix_socket_directories=",
                "--dynamic_shared_memory_type=mmap",
                "--fsync=off",
                "--jit=off");
        Path status = folder.resolve("data/postmaster.pid");
        Eventually.await(
                "PostgreSQL's start",
                () -> !server.isAlive()
                        || (Files.exists(status) && Files.readString(status).contains("ready")));
    }

    /** As in a crash: nothing is flushed, and open transactions are lost. */
    public void stop() throws IOException {
        launch("pg_ctl", "-D", "data", "-m", "immediate", "-W", "stop").onExit().join();
        server.onExit().join();
    }

    private String log() throws IOException {
        return Files.readString(folder.resolve("log"));
    }

    public String url(String schema) {
        return address("counts", "hushcount") + "&currentSchema=" + schema;
    }

    private String address(String database, String user) {
        return "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=" + user;
    }

    /** Each row as its cells' text, with a bar between them. */
    public List<String> rows(String user, String schema, String sql) {
        return run("counts", user + "&currentSchema=" + schema, sql);
    }

    List<String> asSuperuser(String sql) {
        return run("counts", "postgres", sql);
    }

    int port() {
        return port;
    }

    private List<String> run(String database, String user, String sql) {
        try (Connection connection = DriverManager.getConnection(address(database, user));
                Statement statement = connection.createStatement()) {
            List<String> lines = new ArrayList<>();
            if (statement.execute(sql)) {
                try (ResultSet rows = statement.getResultSet()) {
                    while (rows.next()) {
                        StringJoiner line = new StringJoiner("|");
                        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                            line.add(rows.getString(column));
                        }
                        lines.add(line.toString());
                    }
                }
            }
            return lines;
        } catch (SQLException e) {
            throw new IllegalStateException(e.getMessage(), e);
        }
    }

    @Override
    public void close() throws IOException {
        stop();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }
}
