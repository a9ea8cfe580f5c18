"""The harnesses that these scripts share. BUGS names their folder."""
import os
import sys

BUGS = os.environ.get("BUGS", "bugs")
sys.dont_write_bytecode = True
sys.path[:0] = [BUGS, BUGS + "/6.0.0-answers", BUGS + "/releases"]
from clocks import ClockedCluster, tomorrow
from cluster import CONTROL, EXACT, Cluster, event, seconds, stamp, until, verdict
from feeds import BY_TRACK, BY_TYPE, DAY, HOUR, Service
