"""O3065: after a move to a mirrored Kafka cluster, the connector drops the group's translated offsets, and starts at 0.

Promise (kafka.md): "A new group starts at the earliest offset, unless you first set its offsets", and `send` fails for a gap where
"Kafka has deleted records unread".
Trigger: MirrorMaker 2 copies the topic and the group's offsets (sync.group.offsets.enabled), with their metadata. The copy's retention
deletes some records that were read long ago. The connector is pointed at the copy.
Expected: it goes on from the group's offset, and the 50 new plays count. Got: it says that the topic was made again, and fails on a false gap.
Control: both runs of the connector are 6.0.0's (RELEASE_6).
"""
import copy
import os
import sys

sys.path.insert(0, os.environ.get("BUGS", "bugs") + "/clients")
from broker import JAVA, Broker
from cluster import *
import re


def mirror_maker(folder):
    version = re.search(r"kafka_2.13</artifactId>\s*<version>(.*?)<", (HOME / "cli/pom.xml").read_text())[1]
    (folder / "mirror.xml").write_text(
        "<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version><dependencies>"
        + "".join(f"<dependency><groupId>org.apache.kafka</groupId><artifactId>{name}</artifactId><version>{version}</version></dependency>"
                  for name in ("connect-mirror", "connect-runtime")) + "</dependencies></project>")
    subprocess.run(["./mvnw", "-q", "-f", folder / "mirror.xml", "dependency:build-classpath", f"-Dmdep.outputFile={folder}/mirror.cp"],
                   cwd=HOME, check=True, env=os.environ | {"JAVA_HOME": JAVA[:-len("/bin/java")]})
    return [JAVA, "-Xmx768m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", (folder / "mirror.cp").read_text(),
            "org.apache.kafka.connect.mirror.MirrorMaker"]


def send(broker):
    connector = broker.command("send", "--topic", "plays", "--group", "g", "--until-end")
    print(f"exit {connector.wait(150)}: {connector.text()}", flush=True)
    return connector.returncode


with Cluster(nodes=1) as c:
    c.begin()
    if CONTROL:
        c.home = pathlib.Path(os.environ.get("RELEASE_6", "release-6"))
    elsewhere = copy.copy(c)
    elsewhere.root = c.root / "b"
    elsewhere.root.mkdir()
    with Broker(c) as a, Broker(elsewhere, PORT + 64) as b:
        a.create("plays")
        a.produce("plays", [event(i, i, c.now) for i in range(100)])
        assert send(a) == 0
        (c.root / "mirror.properties").write_text("\n".join([
            "clusters=a,b", f"a.bootstrap.servers={a.address}", f"b.bootstrap.servers={b.address}", "a->b.enabled=true", "topics=plays",
            "replication.policy.class=org.apache.kafka.connect.mirror.IdentityReplicationPolicy", "sync.group.offsets.enabled=true",
            "offset.lag.max=0", "emit.heartbeats.enabled=false", "sync.topic.acls.enabled=false", "plugin.discovery=service_load",
            "offset.storage.partitions=1", "status.storage.partitions=1", "offset.flush.interval.ms=1000",
            *(f"{name}.interval.seconds=1" for name in ("sync.group.offsets", "emit.checkpoints", "refresh.groups")),
            *(f"{name}replication.factor=1" for name in ("", "checkpoints.topic.", "heartbeats.topic.", "offset-syncs.topic.",
                                                         "offset.storage.", "status.storage.", "config.storage.")), ""]))
        mirror = subprocess.Popen([*mirror_maker(c.root), c.root / "mirror.properties"], cwd=c.root,
                                  stdout=open(c.root / "mirror.log", "ab"), stderr=subprocess.STDOUT)
        a.commands.append(mirror)
        until(lambda: mirror.poll() is not None or b.committed() == 100, 120)
        assert b.committed() == 100, (c.root / "mirror.log").read_text()[-1500:]
        mirror.kill()
        b.ask("delete-before", "plays", 0, 20)
        b.produce("plays", [event(i, i, c.now) for i in range(100, 150)])
        code = send(b)
        c.clock(c.now + 60)
        verdict(code != 0 or c.count() != 150, f"the connector exited with {code}, and {c.count()} of 150 plays are counted")
