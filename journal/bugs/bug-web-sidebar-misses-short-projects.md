# The sidebar and Projects missed short projects

- **Found by** a model tester of the web page.
- **Symptom:** A follower's sidebar was green while Health was red, and a short project without a subscription had no mark.
- **Cause:** The sidebar used only the number of keepers, and `/v1/copies` counts only subscribed projects.
- **Fix:** The sidebar loads that summary and shares it. Projects asks `/v1/health` for the other projects with at least two keepers.
- **Test:** `TestShortProjectIsMarkedWithoutASubscriptionAndInTheSidebar`, in Chromium.
- **Cost:** A visible tab asks for the summary every 5 s, and Projects for the other counts at most every 15 s.
