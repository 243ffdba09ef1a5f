# 1126: `import --json` printed nothing for a rejection

Found by a model-run test of the commands. The command bypassed `reportError`, which prints the rejections of the others, and now
calls it.

`TestRejectedImportPrintsJSON` failed before the fix. The original case prints `show_in_use`.
