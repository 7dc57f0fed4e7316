from stoker.cli.main import main

main(prog_name="stoker")
