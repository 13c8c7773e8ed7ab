# The notice of what a receiver had missed grew without end

- **Found by** an independent model, reading the code.
- **How it showed:** A few bytes for each alert, written with every change of any alert.
- **Cause:** It named every alert.
- **Fix:** It names the first 10,000, and says that there may be more. Its count of notices and its span of time cover all.
- **Test:** `TestTheNoticeOfWhatWasMissedLevelsOff`.
- **Cost:** Later ones must be read from the events of that time.
