"""POST /sql as curl and R use it."""

import json
import subprocess
import unittest

from cluster import ENDLESS, command, eventually, states

CSV = ["-H", "Accept: text/csv"]
CUT_SHORT = "SELECT to_hours(i // 200000 * 3000000) FROM range(200001) t(i) ORDER BY i"


class Post(unittest.TestCase):
    curl: list[str]

    @classmethod
    def setUpClass(cls) -> None:
        gateway = cls.enterClassContext(subprocess.Popen(["deskfarm", "gateway", "--json"], stdout=subprocess.PIPE))
        cls.addClassCleanup(gateway.terminate)
        assert gateway.stdout
        keys = json.loads(gateway.stdout.readline())
        cls.curl = ["curl", "-s", keys["endpoint"] + "/sql", "--aws-sigv4", "aws:amz:us-east-2:s3",
                    "--user", f"{keys['access_key']}:{keys['secret_key']}"]

    def post(self, body: object, *options: str) -> str:
        """The answer, and then its status."""
        return subprocess.run([*self.curl, "-w", "%{http_code}", "--data-binary", "@-", *CSV, *options], text=True,
                              input=body if isinstance(body, str) else json.dumps(body), capture_output=True).stdout

    def test_csv_is_the_commands(self) -> None:
        statement = "SELECT NULL AS a, '' AS b, 'é,\"' AS c, [1.50] AS d"
        self.assertEqual(self.post(statement), command("sql", statement) + "200")
        self.assertEqual(self.post(statement + " WHERE false"), "a,b,c,d\n200")
        self.assertEqual(self.post({"sql": "SELECT $a AS a", "parameters": {"a": "'; --"}}), "a\n'; --\n200")

    def test_only_a_signed_body_from_no_web_page_is_answered(self) -> None:
        for options in [["--user", "other:keys"], ["-H", "Authorization: none"], ["-H", "Origin: null"],
                        ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]]:
            with self.subTest(options):
                self.assertRegex(self.post("SELECT 1", *options), "403$")

    def test_bad_requests_are_refused(self) -> None:
        for body in ["", "{", "SELECT", {"sql": []}, {"sql": "SELECT 1", "memory": "1kB"},
                     {"sql": "SELECT 1", "output": "/written"}, {"sql": "SELECT 1", "function": "a.zip"},
                     {"sql": "SELECT ?", "parameters": [{"type": "INT); --", "value": "1"}]},
                     "SELECT " + "(" * 100_000 + "1" + ")" * 100_000]:
            with self.subTest(str(body)[:80]):
                self.assertRegex(self.post(body), r"\w.*\n400$")
        self.assertEqual(self.post(" " * 5_000_000), "413")
        self.assertRegex(self.post("SELECT 1", "--http1.0"), "505$")

    def test_a_client_that_leaves_cancels_its_query_and_no_other(self) -> None:
        clients = {name: subprocess.Popen([*self.curl, "-d", json.dumps({"sql": ENDLESS, "name": name})])
                   for name in ["first", "second"]}
        eventually(lambda: states("first") == states("second") == ["running"])
        for name, client in clients.items():
            self.assertEqual(states(name), ["running"])
            client.kill()
            client.wait()
            eventually(lambda: states(name) == ["cancelled"])

    def test_r_reads_a_whole_answer_and_no_part_of_one(self) -> None:
        subprocess.run([*self.curl, "-o", "whole", "-d", "SELECT DATE '2024-01-01' AS day, unnest(['', NULL]) AS text"],
                       check=True)
        self.assertNotEqual(subprocess.run([*self.curl, "-o", "part", "-d", CUT_SHORT]).returncode, 0)
        subprocess.run(["Rscript", "-e", f"""
            rows <- arrow::read_ipc_stream("whole")
            stopifnot(rows$day == as.Date("2024-01-01"), identical(rows$text, c("", NA)))
            system("deskfarm sql --format arrow '{CUT_SHORT}' >printed")
            for (file in c("part", "printed")) {{
              failure <- tryCatch(arrow::read_ipc_stream(file, as_data_frame = FALSE), error = conditionMessage)
              stopifnot(file.size(file) > 1e6, is.character(failure))
            }}"""], check=True)
