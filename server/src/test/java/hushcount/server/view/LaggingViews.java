package hushcount.server.view;

import hushcount.env.Environment;
import hushcount.server.admin.ControllerClient;
import hushcount.server.read.release.Releases;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;

/** A node that keeps an old view until it asks the controller for a fresh one. */
public class LaggingViews extends StagedViews {
    private final View fresh;

    @SuppressWarnings("this-escape") // No listener is there yet.
    public LaggingViews(View old, View fresh) {
        this.fresh = fresh;
        show(old);
    }

    public Releases releases() {
        ControllerClient onlyViews = (ControllerClient) Proxy.newProxyInstance(
                ControllerClient.class.getClassLoader(), new Class<?>[] {ControllerClient.class}, (_, _, _) -> {
                    show(fresh);
                    return CompletableFuture.completedFuture(fresh);
                });
        return new Releases(Environment.SYSTEM, this, onlyViews);
    }
}
