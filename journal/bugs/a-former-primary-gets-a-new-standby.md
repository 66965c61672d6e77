# A former primary with a new standby gives stale reads

Found by an independent test, on 0.4.0 too. **Open, and no fix has been tried.**

After a promotion, the former primary ran on with `synchronous_standby_names = '*'`, and got a new standby. A cache server that was cut off from the controllers served a revoked grant 49 times in 25 s, with a health of 200.

`Standbys.confirmStillPrimary` asks the named hosts only if fewer standbys confirmed than the address names. It does not check which standbys those are. Always asking them would end this, but would then stop reads while a named host is down.

`PromotionsTest.norOnceItHasANewStandby` shows it.
