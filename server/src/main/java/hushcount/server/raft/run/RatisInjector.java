package hushcount.server.raft.run;

import hushcount.server.raft.Health;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.log.EntryLog;
import hushcount.server.raft.standing.Membership;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.StorageImplUtils;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MemoizedCheckedSupplier;
import org.apache.ratis.util.MemoizedSupplier;
import org.jspecify.annotations.Nullable;

/** Ratis has no public way to be given a log or time-outs, or to have its elections and changes of voters corrected. */
final class RatisInjector {
    private RatisInjector() {}

    /**
     * For a division that has not started yet. Ratis would look for its folder in a listing of the parent, take a listing that fails
     * for an empty one, and then delete the log and the vote to format the folder.
     */
    static void plugStorageInto(RaftServer.Division division, Path replicaDirectory) {
        File folder = replicaDirectory
                .resolve(division.getGroup().getGroupId().getUuid().toString())
                .toFile();
        RaftProperties settings = division.getRaftServer().getProperties();
        try {
            Object state = field(division, "state").get(division);
            field(state, "raftStorage").set(state, MemoizedCheckedSupplier.<RaftStorage, IOException>valueOf(() -> {
                RaftStorage storage = StorageImplUtils.newRaftStorage(
                        folder,
                        RaftServerConfigKeys.storageFreeSpaceMin(settings),
                        RaftStorage.StartupOption.RECOVER,
                        RaftServerConfigKeys.Log.corruptionPolicy(settings));
                storage.initialize();
                return storage;
            }));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis holds its storage differently", e);
        }
    }

    /** Opens the log of a division that has not started yet, and makes it the division's own. */
    static EntryLog plugLogInto(RaftServer.Division division, ReplicaParts parts, Health health) {
        try {
            Object state = field(division, "state").get(division);
            Method updateCommit = method(division, "submitUpdateCommitEvent");
            Method noteMembers = method(state, "setRaftConf", LogEntryProto.class);
            EntryLog log = new EntryLog(
                    division,
                    parts.files(),
                    parts.link().tuning(),
                    parts.pool(),
                    health,
                    () -> call(updateCommit, division));
            // Ratis asks for it once it has read the snapshot's members, which those in the log must follow.
            field(state, "log").set(state, MemoizedSupplier.valueOf(() -> {
                try {
                    log.open(log.getSnapshotIndex(), entry -> call(noteMembers, state, entry));
                    return log;
                } catch (IOException e) {
                    throw new IllegalStateException("cannot open the log", e);
                }
            }));
            return log;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis holds its log differently", e);
        }
    }

    /** Replaces the time-outs of a division that has not started yet. */
    static ElectionTimeouts plugTimeoutsInto(RaftServer.Division division, Tuning tuning) {
        try {
            // While this is set, Ratis takes the time-outs from its settings.
            var isFirstElection =
                    (AtomicBoolean) field(division, "firstElectionSinceStartup").get(division);
            var timeouts = new ElectionTimeouts(
                    division.properties(),
                    tuning,
                    () -> division.getInfo().getLeaderId() != null,
                    () -> isFirstElection.set(false));
            field(division, "divisionProperties").set(division, timeouts);
            // How long a leader that lost its majority keeps from standing. Its setting is also the limit for pauses.
            field(division, "leaderStepDownWaitTime")
                    .set(division, RatisSettings.time(tuning.longestElectionTimeout()));
            return timeouts;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis holds its time-outs differently", e);
        }
    }

    /**
     * For a division that has not started yet. It will answer an append on the thread that synced it, and look for commits
     * only when there are any.
     */
    static void spareWakeUps(RaftServer.Division division) {
        try {
            field(division, "serverExecutor").set(division, MoreExecutors.newDirectExecutorService());
            Object state = field(division, "state").get(division);
            Field updater = field(state, "stateMachineUpdater");
            var original = (Supplier<?>) updater.get(state);
            updater.set(state, MemoizedSupplier.valueOf(() -> withCommitSignal(original.get())));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis holds its threads differently", e);
        }
    }

    private static Object withCommitSignal(Object updater) {
        try {
            field(updater, "awaitForSignal").set(updater, new CommitSignal());
            return updater;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis waits for commits differently", e);
        }
    }

    /** Ends a started server's thread that watches for pauses of the process, on which {@link RatisSettings} lets it not act. */
    static void stopPauseMonitor(RaftServer server) {
        try {
            ((JvmPauseMonitor) field(server, "pauseMonitor").get(server)).stop();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis watches for pauses differently", e);
        }
    }

    /** Ratis's own call works only on a running voter, whose timer may have run out by then. */
    static void setElectionsPaused(RaftServer.Division division, boolean paused) {
        try {
            Object role = field(division, "role").get(division);
            call(method(role, "setLeaderElectionPause", boolean.class), role, paused);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis pauses its elections differently", e);
        }
    }

    /**
     * Makes the first entry of a leader that is starting name the old voters too, if a change is under way. Ratis would
     * name only the new ones, which could then commit beside a majority of the old ones that never heard of the change.
     * It ends the change itself once that entry is committed. Does nothing after the start.
     */
    static void keepOldVoters(RaftServer.Division division, LeaderState leader) {
        try {
            RaftConfiguration inherited = division.getRaftConf();
            var firstEntry =
                    (MemoizedSupplier<?>) field(leader, "startupLogEntry").get(leader);
            if (firstEntry.isInitialized() || !Membership.logged(inherited).isChanging()) {
                return;
            }
            RaftLog log = division.getRaftLog();
            Field leadersLog = field(leader, "raftLog");
            Field oldVoters = field(inherited, "oldConf");
            InvocationHandler untilFirstEntry = (_, method, arguments) -> {
                // Not sooner: if the append fails, Ratis tries again as it steps down.
                if (firstEntry.isInitialized()) {
                    leadersLog.set(leader, log);
                } else if (method.getName().equals("append") && arguments[1] instanceof RaftConfiguration first) {
                    // No other thread has seen this object, and Ratis takes its voters from it once it is logged.
                    oldVoters.set(first, oldVoters.get(inherited));
                }
                try {
                    method.setAccessible(true);
                    return method.invoke(log, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getTargetException();
                }
            };
            leadersLog.set(
                    leader,
                    Proxy.newProxyInstance(
                            RaftLog.class.getClassLoader(), new Class<?>[] {RaftLog.class}, untilFirstEntry));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis starts its leaders differently", e);
        }
    }

    /**
     * Lets a voter stand although it is leaving or joining, since its log may be the only one that can win. Ratis starts no
     * timer for either, and closes one that stands while it leaves. So that one sees the change {@linkplain
     * Membership#reversed reversed}, in memory, until its log names other voters.
     */
    static void letStandDuringChange(RaftServer.Division division) {
        String self = division.getId().toString();
        if (!Membership.logged(division.getRaftConf()).isChanging()) {
            return;
        }
        try {
            // Ratis's own lock for its roles.
            synchronized (division) {
                Object state = field(division, "state").get(division);
                Object changes = field(state, "configurationManager").get(state);
                synchronized (changes) {
                    RaftConfiguration logged = division.getRaftConf();
                    Membership voters = Membership.logged(logged);
                    if (!voters.isChanging() || !voters.all().contains(self)) {
                        return;
                    }
                    if (!voters.current().contains(self)) {
                        field(changes, "currentConf").set(changes, reversed(logged));
                    }
                }
                if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
                    method(division, "startAsPeer", RaftPeerRole.class).invoke(division, RaftPeerRole.FOLLOWER);
                }
            }
        } catch (InvocationTargetException e) {
            throw new IllegalStateException("the replica cannot stand", e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis holds its voters differently", e);
        }
    }

    /** Has a follower know of no leader until one speaks again, as Ratis does to one that stands. */
    static void forgetLeader(RaftServer.Division division) {
        try {
            synchronized (division) {
                if (division.getInfo().isFollower()) {
                    Object state = field(division, "state").get(division);
                    call(method(state, "setLeader", RaftPeerId.class, Object.class), state, null, "a pre-vote");
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis holds its leader differently", e);
        }
    }

    /** Does what a follower's timer does when it runs out. Like that, it does nothing while entries are being written. */
    static void stand(RaftServer.Division division) {
        try {
            synchronized (division) {
                Object role = field(division, "role").get(division);
                var follower = (Optional<?>) method(role, "getFollowerState").invoke(role);
                if (follower.isPresent()
                        && method(follower.get(), "getOutstandingOp")
                                .invoke(follower.get())
                                .equals(0)) {
                    method(division, "changeToCandidate", boolean.class).invoke(division, false);
                }
            }
        } catch (InvocationTargetException e) {
            throw new IllegalStateException("the replica cannot stand", e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis starts its elections differently", e);
        }
    }

    /** Makes a candidate a follower in the same term, with a new timer, as Ratis does to one that has lost. */
    static void followAgain(RaftServer.Division division) {
        try {
            synchronized (division) {
                if (division.getInfo().isCandidate()) {
                    call(
                            method(
                                    division,
                                    "changeToFollowerAndPersistMetadata",
                                    long.class,
                                    boolean.class,
                                    Object.class),
                            division,
                            division.getInfo().getCurrentTerm(),
                            false,
                            "the restart gate has opened");
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis ends its elections differently", e);
        }
    }

    /** Returns what sets a follower's election timer back to where it is now. */
    static Runnable markElectionTimer(RaftServer.Division division) {
        try {
            Object role = field(division, "role").get(division);
            var follower = (Optional<?>) method(role, "getFollowerState").invoke(role);
            if (follower.isEmpty()) {
                return () -> {};
            }
            Field lastCall = field(follower.get(), "lastRpcTime");
            Object marked = lastCall.get(follower.get());
            return () -> {
                try {
                    lastCall.set(follower.get(), marked);
                } catch (IllegalAccessException e) {
                    throw new LinkageError("this version of Ratis guards its election timer", e);
                }
            };
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis holds its election timer differently", e);
        }
    }

    private static Object reversed(RaftConfiguration change) throws ReflectiveOperationException {
        Field newVoters = field(change, "conf");
        Constructor<?> make =
                change.getClass().getDeclaredConstructor(newVoters.getType(), newVoters.getType(), long.class);
        make.setAccessible(true);
        return make.newInstance(field(change, "oldConf").get(change), newVoters.get(change), change.getLogEntryIndex());
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static Method method(Object owner, String name, Class<?>... parameters) throws NoSuchMethodException {
        Method method = owner.getClass().getDeclaredMethod(name, parameters);
        method.setAccessible(true);
        return method;
    }

    private static void call(Method method, Object owner, @Nullable Object... arguments) {
        try {
            method.invoke(owner, arguments);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Ratis failed in " + method.getName(), e);
        }
    }
}
