"""O3526: `replay --catalogue` refuses a sound catalogue, and asks for an option that it does not have. The control runs 6.0.0."""
from cluster import *

home = pathlib.Path(os.environ["HUSHCOUNT_6"]) if CONTROL else HOME
with tempfile.TemporaryDirectory() as folder:
    folder = pathlib.Path(folder)
    (folder / "tracks.csv").write_text('track,title,artist\ntrk,September,"Earth, Wind & Fire"\nb,Old Black,Earth\n')
    (folder / "plays.ndjson").write_text("".join(json.dumps(event(i, i, "2026-03-06T23:00:00Z")) + "\n" for i in range(3000)))
    for more in [], ["--split", "artist=; "]:
        done = subprocess.run([home / "bin/hushcount", "replay", "plays.ndjson", "--catalogue", "tracks.csv", "--out", "out", *more],
                              cwd=folder, capture_output=True, text=True, timeout=200)
        print(more, done.returncode, done.stderr[-400:] if not more else done.stderr[:200])
        if done.returncode == 0:
            break
    verdict(done.returncode != 0, f"the last exit code is {done.returncode}")
