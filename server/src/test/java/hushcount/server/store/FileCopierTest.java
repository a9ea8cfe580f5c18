package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.rpc.RpcException;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileCopierTest {
    private final MemoryNetwork network = new MemoryNetwork();

    @AutoClose
    private final FileCopier lender = new FileCopier(Environment.SYSTEM, network.join("a"));

    @AutoClose
    private final FileCopier borrower = new FileCopier(Environment.SYSTEM, network.join("b"));

    private final byte[] large = new byte[2_500_000];
    private Path source;
    private Path target;

    @BeforeEach
    void offerFiles(@TempDir Path root) throws IOException {
        source = root.resolve("source");
        target = root.resolve("target");
        new Random(1).nextBytes(large);
        Files.write(Directories.create(source.resolve("inner")).resolve("large"), large);
        Files.createFile(source.resolve("empty"));
        Manifest.seal(source);
        lender.serve("things", name -> FileCopier.Offer.wholeDirectory(root.resolve(name)));
    }

    @Test
    void replacesTheTargetAndReturnsItsLoans() throws IOException {
        for (int i = 0; i < 40; i++) {
            Files.createFile(Directories.create(target).resolve("stale"));
            borrower.fetch("a", "things", "source", target);
        }
        assertThat(Files.readAllBytes(target.resolve("inner/large"))).isEqualTo(large);
        assertThat(target.resolve("empty")).isEmptyFile();
        assertThat(target.resolve("stale")).doesNotExist();
    }

    @Test
    void aCopyOutlivesTheDeletionOfItsSource() throws IOException {
        var messages = new AtomicInteger();
        network.cut((_, _) -> {
            if (messages.incrementAndGet() == 3) {
                assertThat(source.resolve("inner/large").toFile().delete()).isTrue();
            }
            return false;
        });
        borrower.fetch("a", "things", "source", target);
        assertThat(source.resolve("inner/large")).doesNotExist();
        assertThat(Files.readAllBytes(target.resolve("inner/large"))).isEqualTo(large);
    }

    @Test
    void aPieceThatComesLateDoesNotCostTheWholeCopy() throws IOException {
        try (var patient = new FileCopier(Environment.SYSTEM, new LatePieces(network.join("c"), new AtomicInteger()))) {
            patient.fetch("a", "things", "source", target);
        }
        assertThat(Files.readAllBytes(target.resolve("inner/large"))).isEqualTo(large);
    }

    /** Every other request for a piece runs out of time. */
    private record LatePieces(Peers peers, AtomicInteger asked) implements Peers {
        @Override
        public String self() {
            return peers.self();
        }

        @Override
        public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
            return method == PeerMethod.READ_FILE && asked.incrementAndGet() % 2 == 0
                    ? CompletableFuture.failedFuture(new RpcException(RpcException.Kind.TIMEOUT, "no answer in time"))
                    : peers.call(lane, node, method, request, timeout);
        }

        @Override
        public void register(int method, RpcHandler handler) {
            peers.register(method, handler);
        }
    }

    @Test
    void damageAtTheSourceIsNotCopied() throws IOException {
        large[7] ^= 1;
        Files.write(source.resolve("inner/large"), large);
        assertThatThrownBy(() -> borrower.fetch("a", "things", "source", target))
                .isInstanceOf(DamagedFileException.class);
        assertThat(target).doesNotExist();
    }

    @Test
    void anOfferWithAllItsBorrowersRefusesAnotherUntilOneIsDone() throws IOException {
        lender.serve("scarce", _ -> new FileCopier.Offer(source, List.of(source.resolve("inner/large")), 1));
        Path other = target.resolveSibling("other");
        borrower.fetch("a", "scarce", "large", target, _ -> {
            assertThatThrownBy(() -> borrower.fetch("a", "scarce", "large", other))
                    .hasMessageContaining("already copying");
            assertThatCode(() -> borrower.fetch("a", "things", "source", other)).doesNotThrowAnyException();
            return true;
        });
        Eventually.await(
                "the loan is returned",
                () -> catchThrowable(() -> borrower.fetch("a", "scarce", "large", other)) == null);
        assertThat(Files.readAllBytes(other.resolve("inner/large"))).isEqualTo(large);
    }

    @Test
    void aRefusalNamesItsCause() {
        assertThatThrownBy(() -> borrower.fetch("a", "other", "source", target))
                .hasMessageContaining("no files of kind other");
    }
}
