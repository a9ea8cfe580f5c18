"""3046: `recover --backup PLACE` never looks into the store that the restored settings name. It gives up that store's minutes, and plans with old settings.

Promise (CHANGELOG, FEN8; guides/backups.md): `recover` restores the settings before it abandons a day. A move leaves the new address in the former
folder, so that a recovery finds it. `give-up-days` is for "the minutes that no backup has".
Trigger: the store has moved, and epsilon was lowered afterwards. After a total loss the operator runs the guide's command, with the address that
the cluster was created with. With --folder there is no move, and PLACE is last night's backup by hand, beside a sound store.
Expected: the published minute reads as before and epsilon stays at 1, or the command fails. Got: exit 0, 404, and epsilon 2.
Control: the same command without --backup.
"""
from operating import *

FOLDER = "--folder" in sys.argv
evening = tomorrow("20:00:00")

with Store() as s, RealCluster(evening, NOISY + s.settings(), nodes=1) as c:
    c.send(plays("a", 1000, c.time()))
    c.publish(evening + 125)
    s.await_minute(evening + 60)
    present = "prod" if FOLDER else "new"
    if FOLDER:
        former = back_up(c)
    else:
        former, known = s.url(), s.names("2")
        apply(c, NOISY + s.settings(folder=present))
        until(lambda: s.names("2") != known, 60, "the former store's note of the move")
    apply(c, "[privacy]\nepsilon = 1\n" + s.settings(folder=present))
    c.send(plays("b", 1000, c.time()))
    c.publish(evening + 605)
    last = evening + 540
    until(lambda: seconds(c.call("/v1/status", "operator").get("backed_up_minute") or stamp(0)) >= last, 90, "the backup")
    before = read(c, last)
    c.lose_every_machine(evening + 1200)

    done = c.run("admin", "recover", *([] if CONTROL else ["--backup", former]), "--confirm", "restore,abandon-day,give-up-days,take-over-store")
    print(done.stdout, done.stderr, sep="\n")
    after = read(c, last, patience=10)
    epsilon = re.search(r"epsilon = (\S+)", c.run("admin", "config", "show", check=True).stdout)[1]
    verdict(done.returncode == 0 and (after != before or float(epsilon) > 1),
            f"recover gave exit {done.returncode}; 20:09 gave {before} and gives {after}; epsilon was 1 and is {epsilon}; problems: {problems(c)}")
