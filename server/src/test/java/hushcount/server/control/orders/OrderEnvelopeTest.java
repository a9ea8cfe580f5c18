package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import hushcount.privacy.DayPlan;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Ticket;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.settings.SettingsToml;
import hushcount.server.view.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderEnvelopeTest {
    private final PaperCluster cluster = new PaperCluster(4, 0);
    private long tickets;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anyOrderRepeatedAtAnyLaterPointChangesNothing(long seed) {
        record Given(Record order, Protocol.Outcome outcome) {}
        Random random = new Random(seed);
        List<Given> past = new ArrayList<>();
        for (int step = 0; step < 120; step++) {
            cluster.report((_, _) -> List.of());
            if (random.nextInt(10) == 0) {
                cluster.commit(cluster.state.with(cluster.state.progress().with(Progress.Hold.COPIED)));
            }
            Record order = anyOrder(random);
            past.add(new Given(order, deliver(order)));
            ControllerState before = cluster.state;
            for (Given given : past) {
                assertThat(Json.write(deliver(given.order()))).as("%s", given).isEqualTo(Json.write(given.outcome()));
                assertThat(cluster.state).isSameAs(before);
            }
        }
        assertThat(past)
                .map(given -> given.outcome().status())
                .contains(200, 404, 409)
                .doesNotContain(Ticket.STALE);
    }

    @Test
    void aRepeatedUpdateIsKnownByItsTicketAlthoughItLeadsToAnotherFile() {
        Ticket ticket = ticket();
        deliver(new Protocol.NewCatalogue("root", "first", null, ticket.forContent(1), false));
        deliver(new Protocol.NewCatalogue("root", "later", null, ticket(), false));

        assertThat(deliver(new Protocol.NewCatalogue("root", "first on later", null, ticket.forContent(1), false))
                        .status())
                .isEqualTo(200);
        assertThat(deliver(new Protocol.NewCatalogue("root", "other", null, ticket.forContent(2), false))
                        .status())
                .isEqualTo(Ticket.STALE);
        assertThat(cluster.state.schedule().catalogue().file()).isEqualTo("later");
    }

    @Test
    void ofTwoRacingUploadsTheOneThatCannotKnowTheOthersEditionIsRefused() {
        var slow = new Protocol.NewCatalogue("root", "slow", null, ticket(), false);
        deliver(new Protocol.NewCatalogue("root", "quick", null, ticket(), false));

        assertThat(deliver(slow).status()).isEqualTo(Ticket.STALE);
        assertThat(cluster.state.schedule().catalogue().file()).isEqualTo("quick");
    }

    @Test
    void anUploadThatKeptNoEditionIsRefusedOnceADayIsPlannedWithOne() {
        deliver(new Protocol.NewCatalogue("root", "first", null, ticket(), true));
        var underWay = new Protocol.NewCatalogue("root", "second", null, ticket(), true);
        DayPlan last = cluster.state.schedule().days().getLast().plan();
        cluster.commit(Calendar.freeze(
                        cluster.state,
                        Long.MAX_VALUE,
                        day -> Optional.of(new DayPlan(day, last.calibration(), last.secret()).withCatalogue("first")))
                .orElseThrow());

        assertThat(deliver(underWay).status()).isEqualTo(409);
        assertThat(cluster.state.schedule().catalogue().file()).isEqualTo("first");
    }

    private Record anyOrder(Random random) {
        String name = "token" + random.nextInt(3);
        return switch (random.nextInt(9)) {
            case 0 -> order(new AdminRequest.CreateToken(Token.of(name, Role.OPERATOR, "secret" + tickets)));
            case 1 -> order(new AdminRequest.RevokeToken(name));
            case 2 -> order(epsilon(1 + random.nextInt(3)));
            case 3 -> order(new AdminRequest.BeginMaintenance(List.of("n4"), Duration.ofHours(1)));
            case 4 -> order(new AdminRequest.EndMaintenance(List.of()));
            case 5 -> order(new AdminRequest.AddNode(PaperCluster.node(4 + random.nextInt(3), 0)));
            case 6 -> order(new AdminRequest.Drain("n" + (5 + random.nextInt(3))));
            case 7 -> order(new AdminRequest.DeclareMoved());
            default -> new Protocol.NewCatalogue("root", "file" + random.nextInt(3), null, ticket(), false);
        };
    }

    @Test
    void aDelayedOrderIsVoidOnlyIfALaterOneHasItsSubject() {
        Record raise = order(epsilon(20));
        Record visitor = order(new AdminRequest.CreateToken(Token.of("visitor", Role.OPERATOR, "v")));
        Record fleet = order(new AdminRequest.CreateToken(Token.of("fleet", Role.INGEST, "f")));
        deliver(order(epsilon(1)));
        assertThat(deliver(order(new AdminRequest.RevokeToken("visitor"))).status())
                .isEqualTo(404);

        assertThat(List.of(raise, visitor, fleet))
                .map(late -> deliver(late).status())
                .containsExactly(Ticket.STALE, Ticket.STALE, 200);
        assertThat(cluster.state.policy().settings().privacy().epsilon()).isEqualTo(1);
    }

    @Test
    void anOrderWhoseReceiptIsForgottenIsVoid() {
        Record raise = order(epsilon(20));
        deliver(raise);
        deliver(order(epsilon(1)));
        for (int other = 0; other < 2000; other++) {
            deliver(order(new AdminRequest.RevokeToken("nobody")));
        }
        assertThat(cluster.state.receipts()).hasSizeLessThan(2000);
        assertThat(deliver(raise).status()).isEqualTo(Ticket.STALE);
    }

    @Test
    void aTicketEndsWithTimeAndWithARollback() {
        Ticket old = new Ticket(cluster.state.version(), PaperCluster.FIRST_MINUTE - 16, 0);
        assertThat(deliver(new Protocol.Order("root", epsilon(20), old)).status())
                .isEqualTo(Ticket.STALE);

        ControllerState copy = cluster.state;
        Record raise = order(epsilon(20));
        deliver(raise);
        cluster.state =
                Calendar.noticeRollback(copy, PaperCluster.FIRST_MINUTE, 0).orElseThrow();
        assertThat(deliver(raise).status()).isEqualTo(Ticket.STALE);
    }

    private Ticket ticket() {
        return Ticket.at(cluster.state.view(), ++tickets);
    }

    private Record order(AdminRequest request) {
        return new Protocol.Order("root", request, ticket());
    }

    private Protocol.Outcome deliver(Record message) {
        Administration admin = new Administration(
                cluster.state,
                cluster.nodeReports,
                PaperCluster.START.toEpochMilli(),
                false,
                (_, _) -> Optional.empty());
        Ruling ruling = switch (message) {
            case Protocol.Order order -> OrderEnvelope.of(order).open(admin, _ -> admin.decide(order.request()));
            case Protocol.NewCatalogue order -> OrderEnvelope.of(order).open(admin, _ -> admin.store(order));
            default -> throw new IllegalArgumentException("not an order");
        };
        if (ruling.next().version() != cluster.state.version()) {
            cluster.commit(ruling.next());
        }
        return ruling.outcome();
    }

    private static AdminRequest epsilon(double epsilon) {
        return new AdminRequest.ApplyConfig(SettingsToml.parse("[privacy]\nepsilon = " + epsilon));
    }
}
