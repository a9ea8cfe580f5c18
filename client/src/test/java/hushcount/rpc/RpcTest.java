package hushcount.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.Loopback;
import hushcount.rpc.RpcException.Kind;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Program;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RpcTest {
    private static final int ECHO = 1;
    private static final int HOLD = 300;
    private static final Duration LONG = Duration.ofSeconds(50);
    private static final Duration SHORT = Duration.ofMillis(50);
    private static final byte[] HELLO = {1, 2, 3};

    private final Set<String> tokens = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<byte[]> held = new CompletableFuture<>();
    private RpcServer server;
    private RpcConnection connection;

    @BeforeEach
    void start() throws IOException {
        tokens.add("secret");
        server = Loopback.bind(this::serve);
        connection = new RpcConnection(Loopback.address(server.port()), null, "secret");
    }

    private RpcServer serve(InetSocketAddress address) throws IOException {
        RpcServer started = new RpcServer(address, null, tokens::contains);
        started.register(ECHO, CompletableFuture::completedFuture);
        started.register(HOLD, _ -> held);
        return started;
    }

    @AfterEach
    void stop() {
        connection.close();
        server.close();
    }

    private static RpcException failureOf(CompletableFuture<byte[]> call) {
        return (RpcException) call.handle((_, failure) -> failure).join();
    }

    private static void awaitAnswer(RpcConnection connection) {
        Eventually.await("an answer", () -> failureOf(connection.call(ECHO, HELLO, Duration.ofMillis(500))) == null);
    }

    @Test
    void manyThreadsGetTheirOwnAnswersOfEverySize() {
        IntStream.range(0, 300).parallel().forEach(seed -> {
            Random random = new Random(seed);
            byte[] request = new byte[seed % 2 == 0 ? 16_300 + seed : random.nextInt(1 << random.nextInt(21))];
            random.nextBytes(request);

            assertThat(connection.call(ECHO, request, LONG).join()).isEqualTo(request);
        });
    }

    @Test
    void aServerThatHangsUpReadsNoGreetingUntilItIsReady() {
        server.hangUpWhile(() -> true);
        assertThat(failureOf(connection.call(ECHO, HELLO, LONG)).kind()).isEqualTo(RpcException.Kind.UNREACHABLE);

        server.hangUpWhile(() -> false);
        awaitAnswer(connection);
    }

    @Test
    void corkedCallsLeaveTogetherAndGetTheirOwnAnswers() {
        awaitAnswer(connection);
        List<CompletableFuture<byte[]>> answers;
        try (Cork _ = Cork.hold()) {
            answers = IntStream.range(0, 500)
                    .mapToObj(size -> connection.call(ECHO, new byte[size], LONG))
                    .toList();
            assertThat(answers).noneMatch(CompletableFuture::isDone);
        }

        IntStream.range(0, 500)
                .forEach(size -> assertThat(answers.get(size).join()).hasSize(size));
    }

    @Test
    void aHeldCallDelaysNoOtherAndSurvivesTheirTimeOuts() {
        CompletableFuture<byte[]> longPoll = connection.call(HOLD, HELLO, LONG);
        assertThat(connection.call(ECHO, HELLO, LONG).join()).isEqualTo(HELLO);

        assertThat(failureOf(connection.call(HOLD, HELLO, Duration.ofMillis(1100)))
                        .kind())
                .isEqualTo(Kind.TIMEOUT);
        held.complete(HELLO);

        assertThat(longPoll.join()).isEqualTo(HELLO);
    }

    @Test
    void aServerAnswersAPingWhileItHoldsACall() throws IOException {
        try (Socket socket = greeted()) {
            write(socket, new Frame(Frame.REQUEST, HOLD, 1, HELLO));
            write(socket, Frame.of(Frame.PING, 0, ""));

            assertThat(nextHeader(socket).type).isEqualTo(Frame.PONG);
        }
    }

    /** A second ping comes only once the first one's time is over. */
    @Test
    void aHeldCallOutlivesAPingThatIsAnswered() throws IOException {
        try (ServerSocket slow =
                        Loopback.bind(address -> new ServerSocket(address.getPort(), 1, address.getAddress()));
                RpcConnection peer = new RpcConnection(Loopback.address(slow.getLocalPort()), null)) {
            CompletableFuture<byte[]> longPoll = peer.call(HOLD, HELLO, LONG);
            try (Socket socket = slow.accept()) {
                write(socket, Frame.of(Frame.WELCOME, nextFrame(socket).method, 0, ""));
                int id = nextFrame(socket).id;
                timeOutUntilDone(peer, longPoll);
                for (int pings = 0; pings < 2; ) {
                    if (nextFrame(socket).type == Frame.PING) {
                        write(socket, Frame.of(Frame.PONG, 0, ""));
                        pings++;
                    }
                }
                write(socket, new Frame(Frame.ANSWER, 0, id, HELLO));

                assertThat(longPoll.join()).isEqualTo(HELLO);
            }
        }
    }

    private static void timeOutUntilDone(RpcConnection peer, CompletableFuture<byte[]> other) {
        if (!other.isDone()) {
            var _ = peer.call(HOLD, HELLO, Duration.ofMillis(1100))
                    .whenCompleteAsync((_, _) -> timeOutUntilDone(peer, other));
        }
    }

    @Test
    void aRemoteFailureCarriesItsMessageAndSpoilsNothing() {
        server.register(2, _ -> {
            throw new IllegalStateException("no such shard");
        });

        assertThat(failureOf(connection.call(2, HELLO, LONG))).hasMessage("no such shard");
        assertThat(failureOf(connection.call(3, HELLO, LONG))).hasMessage("method 3 is not served here");
        assertThat(connection.call(ECHO, HELLO, LONG).join()).isEqualTo(HELLO);
    }

    @Test
    void aRevokedTokenStopsWorkingOnAnOpenConnection() {
        server.registerWithToken(
                2,
                (token, _) ->
                        completedFuture(new ByteWriter().writeString(token).toByteArray()));
        assertThat(new ByteReader(connection.call(2, HELLO, LONG).join()).readString())
                .isEqualTo("secret");

        tokens.clear();

        assertThat(failureOf(connection.call(ECHO, new byte[1 << 20], LONG)).kind())
                .isEqualTo(Kind.UNAUTHORIZED);
        assertThat(failureOf(connection.call(ECHO, HELLO, LONG)).kind()).isEqualTo(Kind.UNAUTHORIZED);
    }

    @Test
    void reconnectsToARestartedServer() throws Exception {
        CompletableFuture<byte[]> lost = connection.call(HOLD, HELLO, LONG);
        awaitAnswer(connection);

        server.close();
        assertThat(failureOf(lost).kind()).isEqualTo(Kind.UNREACHABLE);
        server = serve(Loopback.address(server.port()));

        awaitAnswer(connection);
    }

    @Test
    void aPeerThatStopsReadingBlocksNobodyAndItsSocketIsReplaced() throws Exception {
        ServerSocket listener = Loopback.bind(address -> new ServerSocket(address.getPort(), 1, address.getAddress()));
        InetSocketAddress address = Loopback.address(listener.getLocalPort());
        try (RpcConnection stuck = new RpcConnection(address, null, "secret")) {
            List<CompletableFuture<byte[]>> calls = new ArrayList<>(List.of(stuck.call(ECHO, HELLO, LONG)));
            try (Socket silent = listener.accept()) {
                listener.close();
                silent.getOutputStream()
                        .write(Frame.of(Frame.WELCOME, 0, "").buffers()[0].array());
                byte[] large = new byte[8 << 20];
                for (int i = 0; i < 100; i++) {
                    calls.add(stuck.call(ECHO, large, Duration.ofMillis(500)));
                }
                assertThat(failureOf(calls.getLast()).kind()).isEqualTo(Kind.OVERLOADED);
                assertThat(failureOf(calls.get(7)).kind()).isEqualTo(Kind.TIMEOUT);
                assertThat(failureOf(stuck.call(ECHO, large, SHORT)).kind()).isEqualTo(Kind.TIMEOUT);

                try (var _ = serve(address)) {
                    awaitAnswer(stuck);
                }
                assertThat(failureOf(calls.getFirst())).hasMessageContaining("silent");
            }
        }
    }

    @Test
    void aFullServerRefusesRequestsUntilItHasAnswered() throws InterruptedException {
        byte[] large = new byte[60 << 20];
        List<RpcConnection> others = new ArrayList<>();
        RpcException refusal = null;
        while (refusal == null) {
            others.add(new RpcConnection(Loopback.address(server.port()), null, "secret"));
            CompletableFuture<byte[]> call = others.getLast().call(HOLD, large, LONG);
            awaitAnswer(others.getLast());
            refusal = call.isDone() ? failureOf(call) : null;
        }
        assertThat(refusal.kind()).isEqualTo(Kind.OVERLOADED);

        held.complete(HELLO);

        assertThat(connection.call(HOLD, large, LONG).join()).isEqualTo(HELLO);
        others.forEach(RpcConnection::close);
    }

    @Test
    void aStrangerIsDroppedForALongGreetingOrForSkippingIt() throws IOException {
        for (Frame opening : List.of(new Frame(Frame.HELLO, 0, 0, new byte[2000]), Frame.of(Frame.REQUEST, 1, ""))) {
            try (Socket socket = new Socket(Loopback.address(0).getAddress(), server.port())) {
                socket.getOutputStream().write(opening.buffers()[0].array());

                assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(100);
            }
        }
        assertThat(connection.call(ECHO, HELLO, LONG).join()).isEqualTo(HELLO);
    }

    @Test
    void aCallerOfAnotherRevisionIsRefusedByName() throws IOException {
        CompletableFuture<String> refused = new CompletableFuture<>();
        server.whenIncompatible((token, _) -> refused.complete(token));
        try (Socket socket = new Socket(Loopback.address(0).getAddress(), server.port())) {
            write(socket, Frame.of(Frame.HELLO, 7, 0, "secret"));

            assertThat(nextHeader(socket).type).isEqualTo(Frame.INCOMPATIBLE);
            assertThat(socket.getInputStream())
                    .asString(UTF_8)
                    .contains("the caller speaks revision 7", "hushcount " + Program.VERSION, "upgrade the node");
        }
        assertThat(refused).isCompletedWithValue("secret");
    }

    @Test
    void aPeerOfTheFirstReleaseIsSentNoRequestThoughItWelcomesUs() throws IOException {
        try (ServerSocket old = Loopback.bind(address -> new ServerSocket(address.getPort(), 1, address.getAddress()));
                RpcConnection peer = new RpcConnection(Loopback.address(old.getLocalPort()), null)) {
            CompletableFuture<byte[]> call = peer.call(ECHO, HELLO, LONG);
            try (Socket socket = old.accept()) {
                assertThat(nextHeader(socket).type).isEqualTo(Frame.HELLO);
                write(socket, Frame.of(Frame.WELCOME, 0, ""));

                assertThat(socket.getInputStream().read()).isEqualTo(-1);
                assertThat(failureOf(call).kind()).isEqualTo(Kind.INCOMPATIBLE);
                assertThat(failureOf(call)).hasMessageContaining(old.getLocalPort() + ": the node speaks revision 0");
            }
        }
    }

    private Socket greeted() throws IOException {
        Socket socket = new Socket(Loopback.address(0).getAddress(), server.port());
        write(socket, Frame.of(Frame.HELLO, 0, "secret"));
        assertThat(nextHeader(socket).type).isEqualTo(Frame.WELCOME);
        return socket;
    }

    private static void write(Socket socket, Frame frame) throws IOException {
        socket.getOutputStream().write(frame.buffers()[0].array());
        socket.getOutputStream().write(frame.payload.toByteArray());
    }

    private static Frame.Header nextFrame(Socket socket) throws IOException {
        Frame.Header header = nextHeader(socket);
        socket.getInputStream().skipNBytes(header.length);
        return header;
    }

    private static Frame.Header nextHeader(Socket socket) throws IOException {
        return new Frame.Header(socket.getInputStream().readNBytes(Frame.HEADER_BYTES));
    }

    @Test
    void aServerShowsLifeWhileARequestTricklesIn() throws Exception {
        try (Socket socket = greeted()) {
            socket.getOutputStream().write(new Frame(Frame.REQUEST, ECHO, 1, new byte[1 << 20]).buffers()[0].array());
            Eventually.await("a sign of life", () -> {
                socket.getOutputStream().write(0);
                return socket.getInputStream().available() > 0;
            });

            assertThat(nextHeader(socket).type).isEqualTo(Frame.PONG);
        }
    }

    @Test
    void aCallerThatReadsNoAnswersIsNotServedUntilItDoes() throws Exception {
        AtomicInteger served = new AtomicInteger();
        byte[] answer = new byte[1 << 20];
        server.register(2, _ -> {
            served.incrementAndGet();
            return completedFuture(answer);
        });
        List<Socket> others = new ArrayList<>();
        try (Socket socket = greeted()) {
            socket.setTcpNoDelay(true);
            while (others.size() < EventLoop.COUNT) {
                others.add(greeted());
            }
            for (int id = 0; id < 150; id++) {
                write(socket, new Frame(Frame.REQUEST, 2, id, HELLO));
                awaitEveryEventLoop(others);
            }
            assertThat(served).hasValueLessThan(150);

            for (int id = 0; id < 150; id++) {
                assertThat(nextHeader(socket).id).isEqualTo(id);
                socket.getInputStream().skipNBytes(answer.length);
            }
        } finally {
            for (Socket other : others) {
                other.close();
            }
        }
    }

    /** Links take the loops in turn, so afterwards each loop has looked at its links again. */
    private static void awaitEveryEventLoop(List<Socket> sockets) throws IOException {
        for (Socket socket : sockets) {
            socket.getOutputStream()
                    .write(Frame.of(Frame.PING, 0, "").buffers()[0].array());
            assertThat(nextFrame(socket).type).isEqualTo(Frame.PONG);
        }
    }

    @Test
    void plainTextIsForLoopbackOnly() {
        assertThatThrownBy(() -> new RpcServer(new InetSocketAddress(0), null)).hasMessageContaining("needs TLS");
    }
}
