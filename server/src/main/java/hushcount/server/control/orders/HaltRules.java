package hushcount.server.control.orders;

import hushcount.privacy.Parameters;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.state.ControllerState;
import hushcount.server.settings.Settings;
import hushcount.server.view.Progress;

/**
 * The one list of the orders that a cluster takes while its state may be an old one. An order that is given then rests on what was put
 * back, and may come from a revoked token. Yet it is dated now, and so would outrank the backup. The methods throw {@link Refusal}.
 *
 * @param awaitsStore whether the nodes have just started, and the object store has yet to say that their disks were not put back
 */
public record HaltRules(Administration admin, boolean awaitsStore) {
    private enum Rule {
        TAKEN,
        TAKEN_FROM_THE_OWNER,
        TAKEN_IN_PART,
        REFUSED
    }

    private static Rule ruleFor(AdminRequest request) {
        return switch (request) {
            // The ways out, and the repair of the nodes that they need.
            case AdminRequest.Claim _,
                    AdminRequest.Begin _,
                    AdminRequest.AbandonDay _,
                    AdminRequest.DeclareMoved _,
                    AdminRequest.DeclareLost _,
                    AdminRequest.SkipStoreCheck _,
                    AdminRequest.TakeOverStore _,
                    AdminRequest.DeclareRehearsal _,
                    AdminRequest.GiveUp _,
                    AdminRequest.GiveUpDays _,
                    AdminRequest.AddNode _,
                    AdminRequest.Drain _,
                    AdminRequest.BeginMaintenance _,
                    AdminRequest.EndMaintenance _,
                    AdminRequest.SetClock _ -> Rule.TAKEN;
            // A restore unites the revocations of both sides.
            case AdminRequest.RevokeToken _, AdminRequest.RetireCertificates _, AdminRequest.RetireJoinSecrets _ ->
                Rule.TAKEN;
            case AdminRequest.CreateToken _ -> Rule.TAKEN_FROM_THE_OWNER;
            case AdminRequest.ApplyConfig _ -> Rule.TAKEN_IN_PART;
            // Those without a subject only read.
            default -> request.subject().isEmpty() ? Rule.TAKEN : Rule.REFUSED;
        };
    }

    public Decision decide(String operator, AdminRequest request) {
        Rule rule = mayBeOld() ? ruleFor(request) : Rule.TAKEN;
        return switch (rule) {
            case TAKEN -> Auditing.decide(admin, request);
            case TAKEN_IN_PART -> asAmendment(Auditing.decide(admin, request));
            case TAKEN_FROM_THE_OWNER -> {
                if (!admin.isOwner(operator)) {
                    throw refusal(
                            admin.state().progress().mayLackTokens()
                                    ? "Only admin/ca.key can create a token just now."
                                    : "It creates no token just now.");
                }
                yield Auditing.decide(admin, request);
            }
            case REFUSED -> throw refusal("It takes only the orders of a recovery just now.");
        };
    }

    /** In any halt, since a restore brings the catalogue back only after the settings, and an update builds on the one that is there. */
    public Decision store(Protocol.NewCatalogue order) {
        if (order.restoredFrom() == null) {
            if (mayBeOld()) {
                throw refusal("It takes no change of the catalogue just now.");
            }
            if (admin.state().progress().halted()) {
                throw new Refusal(409, "The cluster is halted, and takes no change of the catalogue until that ends.");
            }
        }
        return Auditing.rationed(admin, admin.store(order));
    }

    /**
     * A recovery may need another store, and the day that is planned when it ends may need a smaller budget. The other settings keep their
     * date, so that a backup's newer ones take their place.
     */
    private Decision asAmendment(Decision applied) {
        ControllerState state = admin.state();
        Settings old = state.policy().settings();
        Settings given = applied.next().policy().settings();
        // After an upgrade, the same file names newer rules.
        Parameters privacy = given.privacy().withVersions(old.privacy().versions());
        Settings amended = old.withStore(given.store()).withEpsilonOfAtMost(privacy.epsilon());
        if (amended.equals(old) || !amended.equals(given.withPrivacy(privacy))) {
            throw refusal(
                    "Settings are taken just now only if they differ from 'hushcount admin config show' in the store or in a smaller epsilon, and in nothing else.");
        }
        return new Decision(
                state.with(state.policy()
                        .with(amended, state.policy().settingsChanged().plusMillis(1))),
                SettingsHistory.amending(old, amended),
                applied.answer());
    }

    private boolean mayBeOld() {
        return awaitsStore || admin.state().progress().mayLackTokens();
    }

    private Refusal refusal(String what) {
        return admin.state().progress().mayLackTokens()
                ? new Refusal(409, Progress.OLD_STATE_REASON + " " + what + " Run 'hushcount admin recover'.")
                : new Refusal(
                        503,
                        "The object store has yet to show that no disk was put back. " + what
                                + " Bring the store back, or see 'hushcount admin recover'.");
    }
}
