package hushcount.server.peer;

import hushcount.wire.Ingest;

/** The number of every method that nodes call on each other. A number keeps its meaning in later releases. */
public final class PeerMethod {
    /** Batches for the ledgers that a node leads, as on the ingest port. */
    public static final int INGEST = Ingest.METHOD;
    /** A node's totals of verdicts for a day. */
    public static final int VERDICT_TOTALS = 5;
    /** A node's start, answered with the latest that is known of that node. */
    public static final int ENTER_START = 6;

    public static final int RAFT_APPEND = 10;
    public static final int RAFT_HEARTBEAT = 11;
    public static final int RAFT_VOTE = 12;
    public static final int RAFT_TAKE_OVER = 13;
    public static final int RAFT_STANDING = 14;
    public static final int RAFT_OFFER_SNAPSHOT = 15;
    public static final int RAFT_DESCRIBE_SNAPSHOT = 19;
    /** From a member whose earlier files are retired from now on. */
    public static final int RAFT_SUCCESSION = 9;
    /** How much a replica has left to load or apply. */
    public static final int RAFT_BACKLOG = 8;
    /** From a member that answers no call: how far it is, for a restart gate. */
    public static final int RAFT_TESTIMONY = 7;
    /** A {@link #RAFT_STANDING} or {@link #RAFT_FOLD} for a third node, to be passed on. */
    public static final int RAFT_DETOUR = 25;

    /** To a group's leader, from a member that is about to stop while another is silent. */
    public static final int RAFT_SHRINK = 18;
    /** From a replica that has erased without a leader, and seeks its way back. */
    public static final int RAFT_FOLD = 29;
    /** The operator's word that some nodes are dead. It needs no controller. */
    public static final int DECLARE_DEAD = 17;
    /** The operator's word that a node's folder was moved, and is no old copy. */
    public static final int ADOPT_COPIES = 16;

    public static final int OPEN_FILES = 20;
    public static final int READ_FILE = 21;
    public static final int RELEASE_FILES = 22;
    /** A shared file and a node that has it, answered once this node has synced a copy. */
    public static final int KEEP_SHARED_FILE = 23;
    /** To the controller's leader: the shared file that is the catalogue from now on. */
    public static final int STORE_CATALOGUE = 24;

    /** Which of a node's ledgers have reached a time. */
    public static final int LEDGER_TIME = 31;
    /** Whether a node is fit to lead a ledger shard. */
    public static final int LEDGER_STAMINA = 32;
    /** Whether a node has the disk and memory for more events. */
    public static final int ROOM = 33;
    /** The first day whose listeners a node's copy of a ledger keeps.  */
    public static final int LEDGER_KEPT_DAY = 37;

    /** Credit for rows from a node's outboxes, answered once it has some. */
    public static final int ROWS = 40;
    /** The same, for rows that the node is to get from others. */
    public static final int RELAYED_ROWS = 41;
    /** Where a cursor lies in a node's copy of a ledger. */
    public static final int LOCATE_CURSOR = 42;

    public static final int READ_COUNTS = 50;
    public static final int RESTORE_COUNTS = 51;
    /** What a node holds of a counter shard's day. */
    public static final int COUNTER_FILES = 52;

    /** Where the ledgers' streams stood at the end of a day, for a counter shard that begins there. */
    public static final int COUNTER_POSITION = 53;
    /** A day's last publication, answered with the origin that its archive records. */
    public static final int DAY_ORIGIN = 58;

    /** To a holder of a counter shard: a release, answered with where the object store has it once that is so. */
    public static final int UPLOAD_SHARD = 110;
    /** To a holder of a counter shard: a closed day to take from the object store, answered with whether it has it by now. */
    public static final int FETCH_SHARD = 111;
    /** To the controller's leader: the days that the nodes need not keep, since the object store has them. */
    public static final int OFFLOAD_DAYS = 112;
    /** From the controller's leader: a view's version. Fails unless this node can do in the object store what the next release waits for. */
    public static final int TRY_STORE = 115;

    /** To the controller's leader, from the holder of a join secret: an address, answered with the member that has it from now on. */
    public static final int JOIN = 113;
    /** When the join secret became valid that signed this node's certificate. */
    public static final int JOIN_SECRET_IN_USE = 114;

    /** To the controller's nodes, from an added node that is not served: its address.  */
    public static final int INTRODUCE = 125;

    /** To any node of the controller: minutes for which a salt is to be used, answered with whether they are still free. */
    public static final int CLAIM_SALT = 68;
    /** To any controller replica: a view's version. Fails unless its whole log is applied and leads to that view. */
    public static final int VOUCH = 69;
    /** To the controller's leader: some nodes' heartbeats, answered with its term. */
    public static final int REPORT = 70;
    /** To the controller's leader: a view's version, answered with a patch once there is a newer one, or after a while. */
    public static final int WATCH_VIEW = 71;
    /** To the controller's leader: a view's version, answered with a patch to the present view. */
    public static final int FRESH_VIEW = 72;
    /** To the controller's leader. */
    public static final int STATUS = 73;
    /** To the controller's leader: an operator's order. */
    public static final int ADMIN = 74;
    /** A minute for the node's witness file, answered with the newest that it holds and whether it vouches. */
    public static final int WITNESS = 75;
    /** A roster's version, answered with the newest roster that the node knows if that is newer. */
    public static final int ROSTER = 76;
    /** A node's wall clock. */
    public static final int CLOCK = 77;
    /** The time as the operator has confirmed it, answered with whether the node's clock shows it. */
    public static final int CONFIRM_TIME = 120;
    /** Places in ledgers' histories from a producer's receipt, answered with what the node's copies know of each. */
    public static final int FIND_PLACES = 121;
    /** To the controller's leader: what a producer's receipt shows to be lost. */
    public static final int HALT_FOR_RECEIPT = 122;
    /** What a node knows of a ledger shard that is to be rescued. */
    public static final int TESTIFY = 78;
    /** From the controller's leader: a view's version. The node gives no verdicts until it has followed a newer one. */
    public static final int FENCE = 178;
    /** To the controller's leader: answered with the challenge for the owner of the authority's key. */
    public static final int CHALLENGE = 179;
    /** To the controller's leader: that owner's proof, answered with a positive length of time if it stands in for one request's token. */
    public static final int STAND_IN = 180;
    /** To the controller's leader: a closed day from a backup. */
    public static final int RESTORE_DAY = 79;
    /** To the controller's leader: its settings, tokens, audit log and spent budget, for a backup. */
    public static final int BACK_UP_CONTROLLER = 80;
    /** To the controller's leader: the same, from a backup. */
    public static final int RESTORE_CONTROLLER = 81;
    /** To the controller's leader: an order that was given without it, for the audit log. */
    public static final int AUDIT = 87;

    /** To the controller's leader, from a replica that has gone on from copied folders. */
    public static final int HALT_AS_COPIED = 88;
    /** A roster's version, answered with whether the node wants it; and then the roster. */
    public static final int OFFER_ROSTER = 89;

    /** From the operator, under a new certificate of this very node: that certificate and its key, to be used from now on. */
    public static final int RENEW_CERTIFICATE = 86;

    /** A question for a node of another cell, to be passed on. */
    public static final int RELAY = 90;
    /** To a head of the caller's cell: a heartbeat, to be passed on with others. */
    public static final int CELL_REPORT = 91;
    /** To a head of the caller's cell: as {@link #WATCH_VIEW}. */
    public static final int CELL_WATCH_VIEW = 92;
    /** To a head of the caller's cell: as {@link #FRESH_VIEW}. */
    public static final int CELL_FRESH_VIEW = 93;
    /** To a head of the caller's cell: as {@link #STATUS}. */
    public static final int CELL_STATUS = 94;

    /** An envelope of events that came over HTTP, as on the ingest port. */
    public static final int ENVELOPE = 95;
    /** From a door: producers' letters for this node. */
    public static final int FORWARDED_INGEST = 96;

    /** Connectors' bookmarks, for a node of the controller to keep. */
    public static final int SAVE_BOOKMARKS = 97;
    /** A connector's name, answered with the bookmarks that a node keeps for it. */
    public static final int READ_BOOKMARKS = 98;

    /** To the controller's leader, from level 7 on: a producer's watermark, with the name of its token. */
    public static final int WATERMARK = 126;

    /** Whether a node is sound, and whether it finds the caller behind.  */
    public static final int SOUNDNESS = 119;

    private PeerMethod() {}
}
