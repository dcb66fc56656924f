"""Stock Redis libraries, each in a process that runs the commands of its input lines."""

import json
import os
import select
import subprocess
import sys

from support.waiting import TIMEOUT

# Each has the arguments SOCKET and "default" or "retry". An input line is [style, commands] in
# JSON. The output line is the replies, with "!" and the message for an error.
PYTHON_SOURCE = """
import json, sys, redis, redis.backoff, redis.retry
options = {} if sys.argv[2] == "default" else dict(
    socket_timeout=0.1, retry_on_timeout=True,
    retry=redis.retry.Retry(redis.backoff.ConstantBackoff(0.02), 20))
client = redis.Redis(unix_socket_path=sys.argv[1], decode_responses=True, **options)
for line in sys.stdin:
    style, commands = json.loads(line)
    try:
        if style == "single":
            replies = [client.execute_command(*commands[0])]
        else:
            pipeline = client.pipeline(transaction=style == "multi")
            for command in commands:
                pipeline.execute_command(*command)
            replies = pipeline.execute(raise_on_error=False)
    # 4.3.4 raises AttributeError as it formats the error of a Unix socket.
    except (redis.RedisError, OSError, AttributeError) as error:
        replies = [error] * len(commands)
    print(json.dumps(replies, default=lambda error: f"!{error}"), flush=True)
"""
RUBY_SOURCE = """
require "json"
require "redis"
$stdout.sync = true
options = ARGV[1] == "default" ? {} : {read_timeout: 0.1, reconnect_attempts: 20,
                                       reconnect_delay: 0.02, reconnect_delay_max: 0.02}
client = Redis.new(path: ARGV[0], **options)
$stdin.each_line do |line|
  style, commands = JSON.parse(line)
  replies = begin
    method_name = style == "multi" ? :multi : :pipelined
    style == "single" ? [client.call(*commands[0])]
                      : client.public_send(method_name) { |b| commands.each { |c| b.call(*c) } }
  rescue Redis::BaseError, SystemCallError => error
    [error] * commands.size
  end
  puts JSON.generate(replies.map { |reply| reply.is_a?(Exception) ? "!#{reply.message}" : reply })
end
"""
JAVASCRIPT_SOURCE = """
(async () => {
  const options = process.argv[2] == "default" ? {} : {reconnectStrategy: () => 1};
  const client = require("redis").createClient({socket: {path: process.argv[1], ...options}});
  await client.on("error", () => {}).connect();
  const format = reply => reply instanceof Error ? "!" + reply.message : reply;
  for await (const line of require("readline").createInterface({input: process.stdin})) {
    const [style, commands] = JSON.parse(line);
    const replies = await (style == "multi"
        ? commands.reduce((block, command) => block.addCommand(command), client.multi()).exec()
                  .catch(error => commands.map(() => error))
        : Promise.all(commands.map(command => client.sendCommand(command).catch(error => error))));
    console.log(JSON.stringify(replies.map(format)));
  }
  process.exit(0);
})();
"""
LIBRARY_COMMANDS = {"redis-py": [sys.executable, "-c", PYTHON_SOURCE],
                    "redis-rb": ["ruby", "-e", RUBY_SOURCE],
                    "node-redis": ["node", "-e", JAVASCRIPT_SOURCE]}


class RedisRelay(subprocess.Popen):
    def __init__(self, library, socket_file, settings):
        super().__init__([*LIBRARY_COMMANDS[library], socket_file, settings], text=True,
                         env={**os.environ, "NODE_PATH": "/usr/share/nodejs"},
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def run_commands(self, style, *commands):
        """`style` is "single", "pipeline" or "multi". Returns one reply per command."""
        if style == "single" and len(commands) > 1:
            return [self.run_commands(style, command)[0] for command in commands]
        print(json.dumps([style, [list(map(str, command)) for command in commands]]),
              file=self.stdin, flush=True)
        if not select.select([self.stdout], [], [], TIMEOUT)[0]:
            self.kill()
            raise TimeoutError(f"no reply to {commands} within {TIMEOUT} s")
        return json.loads(self.stdout.readline())


def is_error(reply):
    return isinstance(reply, str) and reply.startswith("!")
