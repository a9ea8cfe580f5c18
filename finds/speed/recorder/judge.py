"""Judges the record of storm.py. `judge.py FOLDER` judges it again."""
import collections, io, pathlib, pickle, sys, time
import numpy as np, pandas as pd
REG = ["US", "DE", "BR"]; ARTISTS, ALBUMS, LABELS = 997, 1500, 40
watched = lambda t: (t % 5 == 1) & (t < 500); release = lambda t, start: start // 60 + t % 7 * 11
def catalogue(tracks, start):
    when = lambda t: time.strftime("%Y-%m-%dT%H:%MZ", time.gmtime(release(t, start) * 60)) if watched(t) else "2020"
    return "track,title,artist,album,label,released\n" + "".join(f"t{t},Song {t},a{t % ARTISTS}{f'; a{(t + 1) % ARTISTS}' if t % 4 == 0 else ''},b{t % ALBUMS},L{t % LABELS},{when(t)}\n" for t in range(tracks))
def judge(out, bad, N):
    import importlib; importlib.reload(sys.modules[__name__]).check(out, bad, N)
def check(out, bad, N):
    sweep, privacy, LATE, EARLY, TRACKS, START = pickle.load(open(out / "reads.pickle", "rb"))
    A = pd.DataFrame(np.fromfile(out / "tries.bin", "<i4").reshape(-1, 10), columns="i u t at sent done lo hi m v".split()); A["k"] = (A.v // 256).astype("i1"); A["v"] %= 256
    i, v, at = A.i.values, A.v.values, A["at"].values; n = i.max() + 1; BIG = 2**31 - 1
    for code, name in enumerate("retry counted duplicate late early points per_key per_hour invalid".split()): N[name] = int((v == code).sum())
    def per(mask, values, how):
        s = pd.Series(np.asarray(values)[mask]).groupby(i[mask]).agg(how); x = np.full(n, BIG if how == "min" else -1); x[s.index] = s.values; return x
    def flag(kind, ids):
        if len(ids): bad(kind, len(ids), "\n" + A[A.i.isin(ids[:2])].sort_values(["i", "sent"]).head(14).to_string())
    ack = (v == 1) | (v == 2); capped = (v >= 5) & (v <= 7); m = per(ack, A.m, "max"); acked = m >= 0; done = per(ack, A.done, "min"); opened = np.bincount(i[v == 0], minlength=n) > 0
    U, T, S, AT = (np.zeros(n, "i8") for _ in range(4)); U[i], T[i], S[i], AT[i] = A.u, A.t // 2, A.t % 2, at; N["events"] = int(n); N["acknowledged"] = int(acked.sum())
    lo = per((v != 3) & (v != 4), A.lo, "min"); hi = per(ack, A.hi, "min"); forget = (m // 1440 + 1) * 86400 + LATE
    flag("COUNTED_TWICE", np.flatnonzero(acked & (per(ack, A.m, "min") != m) | (np.bincount(i[v == 1], minlength=n) > 1)))
    flag("WRONG_MINUTE", np.flatnonzero(acked & ((m < np.maximum(AT, lo) // 60) | (m > np.maximum(AT, hi) // 60))))
    flag("ACKED_THEN_REFUSED", i[(v >= 3) & (A.sent.values > done[i]) & ~((v == 3) & (A.hi.values >= forget[i]))])
    flag("NOT_REFUSED", np.flatnonzero(acked & ((AT < lo - LATE) | (AT > hi + 300))))
    flag("REFUSED_WITHOUT_CAUSE", i[(v == 3) & (at >= A.hi.values - LATE) | (v == 4) & (at <= A.lo.values + 300) | (v == 8)])
    flag("RETRY_WITHOUT_DEADLINE", i[(v == 0) & (A.k.values == 0)])
    flag("LATE_THEN_COUNTED", i[(v == 1) & (A.sent.values > per(v == 3, A.done, "min")[i])])
    # Unsure: never acknowledged, and perhaps counted by a try whose answer was lost, on a day that was forgotten before the last answer.
    lasthi = per(v >= 0, A.hi, "max"); firstlo = per(v >= 0, A.lo, "min"); day0 = np.maximum(AT, firstlo) // 86400; settled = per((v >= 3) & (A.hi.values < (day0[i] + 1) * 86400 + LATE), A.sent, "max")
    unsure = ~acked & (firstlo < BIG) & (AT >= firstlo - LATE) & (settled <= np.maximum(per(v == 0, A.done, "max"), per((v == 0) & (np.bincount(i[v == 4], minlength=n) > 0)[i], A.done + 30000, "max"))); N["unsure"] = int(unsure.sum())
    E = pd.DataFrame({"u": U[acked], "t": T[acked], "m": m[acked]}); E["d"] = E.m // 1440; pairs = E.groupby(["d", "u", "t"]).size()
    for d, plan in privacy.items():
        if d not in pairs.index.levels[0]: continue
        caps = dict(plan["caps"]); [caps.update({k: x[k] for k in ("points", "per_key") if k in x}) for x in plan.get("rises") or []]; p = pairs[d]; D = E[E.d == d]; most = (p * p).groupby("u").sum()
        least = most if caps["repeats"] == "squared" else (D.groupby(["u", "t", "m"]).size() ** 2).groupby("u").sum(); hours = D.groupby(["u", D.m // 60]).size().groupby("u").max(); N["listener days"] += len(most)
        if least.max() > caps["points"] * (plan.get("mean_price") or 1) or p.max() > caps["per_key"] or hours.max() > (caps["per_hour"] or BIG): bad("CAP_EXCEEDED", d, least.max(), p.max(), hours.max(), caps)
        R = A[capped & (np.maximum(at, A.lo) // 86400 == d) & (np.maximum(at, A.hi) // 86400 == d) & ~A.u.isin(U[unsure & (day0 == d)])]; N["capped judged"] += len(R); first = plan["caps"]
        has = p.reindex(pd.MultiIndex.from_arrays([R.u, R.t // 2]), fill_value=0).values; cost = most.reindex(R.u, fill_value=0).values
        wrong = (R.v == 6) & (has < first["per_key"]) | (R.v == 5) & (cost + 2 * has + 1 <= first["points"]) | (R.v == 7) & (hours.reindex(R.u, fill_value=0).values < (caps["per_hour"] or BIG))
        N["capped though it fits"] += int(wrong.sum())
        if caps["points"] <= 1000 and not plan.get("paced") and (plan.get("mean_price") or 1) == 1: flag("CAPPED_BUT_FITS", R.i.values[wrong])
        if first["self_set"]: flag("CAP5", R.i.values[(m[R.i] // 1440 == d) & (R["at"] <= R.lo)])
    def table(ids, minute, keys, cap):
        """Sorted codes of (key, minute), with each listener's first `cap` events of a key and day."""
        F = pd.concat([pd.DataFrame({"u": U[ids][w], "k": k[w], "m": minute[ids][w]}) for k, w in keys(ids, minute[ids])])
        if cap: F = F.sort_values("m", kind="stable"); F = F[F.groupby((F.u * 2**24 + F.k) * 8 + F.m // 1440 % 8).cumcount().values < cap]
        return np.sort(F.k.values * 2**26 + F.m.values)
    every = lambda x: np.ones(len(x), bool); earliest = np.maximum(AT, firstlo) // 60; judged = per(ack | capped, A.hi, "min"); latest = np.maximum(AT, judged) // 60
    # An event that a Java client sent twice by itself may have been judged before its `late`.
    maybe = (judged == BIG) & (firstlo < BIG) & (AT >= firstlo - LATE) & (AT <= lasthi + 300); once = acked & (np.bincount(i[capped], minlength=n) == 0) & (earliest // 60 == m // 60)
    KINDS = {"track,region": (lambda x, _: [(T[x] * 3 + U[x] % 3, every(x))], 0, False), "track": (lambda x, _: [(T[x], every(x))], 3, False), "artist": (lambda x, _: [(T[x] % ARTISTS, every(x)), ((T[x] + 1) % ARTISTS, T[x] % 4 == 0)], 6, False),
             "album,type": (lambda x, _: [(T[x] % ALBUMS, S[x] == 1)], 4, True), "label": (lambda x, _: [(T[x] % LABELS, every(x))], 90, True),
             "track,first_plays_since": (lambda x, mm: [(T[x], watched(T[x]) & (AT[x] // 60 >= release(T[x], START)) & (mm < release(T[x], START) + 128))], 1, True)}
    for kind, (keys, cap, alone) in KINDS.items():
        reads = [x for x in sweep if x[1] == kind and x[3] is not None]; bounds = {}
        for what, _, minute, text in reads:
            if not text.strip(): continue
            R = pd.read_csv(io.BytesIO(text), encoding="utf-8-sig", low_memory=False); k = R[kind.split(",")[0]].astype(str).str[1:].astype("i8").values
            if kind == "track,region": k = k * 3 + R.region.map(REG.index).values.astype("i8")
            mm = np.full(len(R), minute // 60) if minute else pd.to_datetime(R.minute).astype("i8").values // 60_000_000_000
            for d in set(mm // 1440) | ({minute // 86400} if minute else set()):
                if d not in bounds:
                    if alone:
                        a, b = np.where(once, m, earliest), np.where(once, m, np.where(maybe, np.maximum(AT, lasthi) // 60, latest))
                        bounds[d] = table(np.flatnonzero((judged < BIG) & (a // 1440 == d) & (b // 1440 == d)), b, keys, cap), table(np.flatnonzero(((judged < BIG) | maybe) & (a // 1440 <= d) & (np.where(once, m, np.maximum(AT, lasthi) // 60) // 1440 >= d)), np.maximum(a, d * 1440), keys, cap)
                    else:
                        low = table(np.flatnonzero(acked & (m // 1440 == d)), m, keys, cap); more = unsure & (day0 == d)
                        bounds[d] = low, table(np.flatnonzero(acked & (m // 1440 == d) | more), np.where(acked, m, earliest), keys, cap) if more.any() else low
                low, high = bounds[d]; upto = lambda t, k, mm: np.searchsorted(t, k * 2**26 + mm, "right") - np.searchsorted(t, k * 2**26); w = mm // 1440 == d; got = R["count"].values[w]
                lag = np.where((mm[w] % 1440 == 1439) | (not (EARLY and cap)), 0, 6); a, b = upto(low, k[w], mm[w] - lag), upto(high, k[w], mm[w]); N[f"values {kind}"] += len(got); N[f"values {kind} with no slack"] += int((a == b).sum())
                plan = privacy[d] if kind == "track,region" else next(x for x in privacy[d]["rollups"] if x["key"] == kind.split(",")); tol = int(7 * max([plan["max_stddev"]] + [x.get("max_stddev", 0) for x in plan.get("rises") or []]) + .5)
                if len(x := np.flatnonzero((got < a - tol) | (got > b + tol))): bad("WRONG_COUNT " + kind, what, len(x), "of", len(got), [(int(k[w][j]), int(mm[w][j] % 1440), int(got[j]), int(a[j]), int(b[j])) for j in x[:5]])
                if what == "whole":
                    ks = np.unique(low >> 26); missing = np.setdiff1d(ks[upto(low, ks, minute // 60 - (6 if EARLY else 0)) > 1.5 * plan["max_threshold"] + tol], k); N["downloads judged"] += 1
                    if len(missing) or len(set(k)) != len(k): bad("PARTIAL " + kind, minute, len(missing), missing[:5], len(k))
    P = A[A.k == 0]; w = ((P.done - P.sent) / 1000).groupby(P.sent // 5000 * 5).max(); print(f"the plain Java client's waits: median {(P.done - P.sent).median() / 1000:.2f} s, longest {w.max():.1f} s; those over 3 s, by the second of their start:", {int(a): round(b) for a, b in w.items() if b > 3})
if __name__ == "__main__":
    N = collections.Counter(); check(pathlib.Path(sys.argv[1]), lambda *a: print("VIOLATION", *a), N); print(dict(N))
