# A catalog with a gap made a wiped project ready and empty

- **Found by** a model tester that read the code.
- **Symptom.** A wiped device that met only a lagging member answered that its files did not exist.
- **Cause.** The catalog lacked the other keeper's subscription, and having no other subscriber ended the catch-up.
- **Fix.** That no longer counts for a project with missing claims while the catalog has a gap and a device was not reached.
- **Test.** `TestCatalogWithAGapDoesNotProveThatALostProjectHasNoSubscriber`.
- **Cost.** If the catalog's gap never closes, such a project needs `project accept` before it answers. Its own gap needed that already.
