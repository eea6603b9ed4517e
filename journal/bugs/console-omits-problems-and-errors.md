# The console omitted problems, kept stale results, and hid errors

- **Found by:** an independent tester of the console, in Chromium on three sites.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A down node of another site was no problem in the overview. | The list never read `down_nodes`. | It does. |
| A site without a majority read as a cut link. | Only this site's link was considered. | A site that no connected site hears is `unreachable`. |
| A chart kept its bars after **Keep**. | Only the list was reloaded. | The chart is reloaded too. |
| A chart of over 400 periods lost the `null` group. | That group is first, and the last 400 were kept. | It always stays. |
| The creation or delete of an open record gave no notice. | An absent record was not polled. | Absence is compared like any content. |
| The error of a failed **Keep** vanished. | The following read's error replaced it, and was retried. | The write's error stays. |
| A retry overwrote typed text. | It rebuilt the page. | An edited search is not retried. |
| A history did not say that it was partial. | It ignored `as_of`, and took hidden entries for none. | It names each lagging site, and says when earlier writes are missing. |
| A `count` token got an error, and one with hidden fields a delete. | Only the role `write` was checked. | Each is offered what it may do. |
| Invisible characters hid in names, values and keys. | Only keys were escaped, and not for spaces. | All three share one rule. |
| A conflict's cells overprinted in a narrow window. | The columns had fixed shares. | They follow their content, and wrap. |

- **Cost:** A token with role `write` makes one status request for each record that it opens.
- **Tests:** A step for each in `console.test.js`, which runs over TLS.
