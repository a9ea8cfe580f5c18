package hushcount.server.backup;

import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.orders.Protocol;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Day;
import hushcount.server.view.Schedule;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Tells the controller whether the nodes must keep a day that the object store holds. */
public record Offloads(ControllerLink controller) {
    /** Does nothing if the day's end or the store's settings have changed, since what was found there then says nothing. */
    public CompletableFuture<?> set(StoreSettings store, Day day, boolean offloaded) {
        return controller.freshView().thenCompose(view -> {
            Schedule now = view.schedule();
            boolean isDue = store.equals(now.store())
                    && now.day(day.number()).equals(Optional.of(day.withOffloaded(!offloaded)));
            Set<Integer> days = now.days().stream()
                    .filter(other -> other.number() == day.number() ? offloaded : other.offloaded())
                    .map(Day::number)
                    .collect(Collectors.toSet());
            return isDue
                    ? controller
                            .offload(new Protocol.Offload(now.version(), days))
                            .thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false);
        });
    }
}
