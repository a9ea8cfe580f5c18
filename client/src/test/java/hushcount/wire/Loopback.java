package hushcount.wire;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;

/** Listens on a free loopback port, below those that the system hands to outgoing connections. */
public final class Loopback {
    /** Starts something that listens. */
    public interface Binder<T> {
        T bind(InetSocketAddress address) throws IOException;
    }

    private Loopback() {}

    public static InetSocketAddress address(int port) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    public static <T> T bind(Binder<T> binder) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return binder.bind(address(ThreadLocalRandom.current().nextInt(20_000, 32_768)));
            } catch (BindException e) {
                if (tries == 100) {
                    throw e;
                }
            }
        }
    }
}
