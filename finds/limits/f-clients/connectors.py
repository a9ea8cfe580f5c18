"""A connector in a working folder of its own."""
from pipes import *
from broker import Broker, stop


def connector(c, k, *options, read_only=False, group="g"):
    folder = c.root / ("read-only" if read_only else "work")
    folder.mkdir(exist_ok=True)
    enter = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs -o ro none "$0" && cd "$0" && exec "$@"', folder] if read_only else []
    path = c.root / f"connector{len(k.commands)}.log"
    process = subprocess.Popen(
        list(map(str, [*enter, c.home / "bin/hushcount", "send", "--kafka", k.address, "--topic", "plays", "--group", group,
                       "--dir", c.dir, *options])),
        cwd=folder, stdout=open(path, "ab"), stderr=subprocess.STDOUT,
        env=os.environ | {"HUSHCOUNT_JAVA_OPTS": "-Xmx384m -XX:TieredStopAtLevel=1"})
    process.text = lambda: path.read_text(errors="replace")
    k.commands.append(process)
    return process
